//! Versions, relocation, import, uploads, batches and garbage, over HTTP and on the command line.

use serde_json::{Value, json};

use crate::cluster::get_shared_cluster;
use crate::http::{HttpClient, generate_bucket_name, get_array, get_string, merge_fields};
use crate::process::{PROGRAM, run_command};

pub fn build_locations(volume_id: u64) -> Value {
    json!([{ "volume_id": volume_id, "blob_id": "ab" }])
}

pub fn create_versioned_bucket(client: &HttpClient) -> String {
    let bucket = generate_bucket_name();
    client.call_operation("create_bucket", json!({ "bucket": bucket, "versioning": true })).expect_success();
    bucket
}

/// Follows continuation tokens, and concatenates the arrays called `field`.
fn list_entries(client: &HttpClient, operation: &str, mut request: Value, field: &str) -> Vec<Value> {
    let mut entries = Vec::new();
    loop {
        let page = client.call_operation(operation, request.clone()).expect_success();
        entries.extend_from_slice(get_array(&page[field]));
        let Some(token) = page.get("next_continuation_token") else { return entries };
        request["continuation_token"] = token.clone();
    }
}

/// Acknowledges all garbage, and returns its volume IDs in order.
pub fn collect_garbage(client: &HttpClient, bucket: &str) -> Vec<u64> {
    let entries =
        list_entries(client, "list_garbage", json!({ "bucket": bucket, "min_age_ms": 0 }), "entries");
    let garbage_ids: Vec<_> = entries.iter().map(|entry| &entry["garbage_id"]).collect();
    client
        .call_operation("acknowledge_garbage", json!({ "bucket": bucket, "garbage_ids": garbage_ids }))
        .expect_success();
    let locations = entries.iter().flat_map(|entry| get_array(&entry["locations"]));
    let mut volume_ids: Vec<_> = locations.map(|location| location["volume_id"].as_u64().unwrap()).collect();
    volume_ids.sort();
    volume_ids
}

#[test]
fn keep_versions_until_they_are_deleted_by_number() {
    let cluster = get_shared_cluster();
    let client = cluster.connect_http(0);
    let bucket = create_versioned_bucket(&client);
    assert_eq!(
        client.call_operation("get_bucket", json!({ "bucket": bucket })).expect_success()["versioning"],
        true
    );
    let [first, second] = [1, 2].map(|id| {
        client.put_object(&bucket, "key", json!({ "locations": build_locations(id) })).expect_version()
    });
    let marker = client.delete_object(&bucket, "key", json!({})).expect_version();
    client.get_object(&bucket, "key").expect_error(404, "no_such_key");
    client
        .call_on_key("get_object", &bucket, "key", json!({ "version": marker }))
        .expect_error(404, "no_such_key");
    assert_eq!(
        client.call_on_key("get_object", &bucket, "key", json!({ "version": first })).expect_version(),
        first
    );
    let versions =
        list_entries(&client, "list_versions", json!({ "bucket": bucket, "max_keys": 1 }), "versions");
    let summaries: Value = versions
        .iter()
        .map(|entry| json!([entry["version"], entry["is_latest"], entry["is_delete_marker"]]))
        .collect();
    assert_eq!(summaries, json!([[marker, true, true], [second, false, false], [first, false, false]]));
    client.call_operation("delete_bucket", json!({ "bucket": bucket })).expect_error(409, "bucket_not_empty");
    assert_eq!(collect_garbage(&client, &bucket), [0; 0]);

    for version in [second, marker] {
        client.delete_object(&bucket, "key", json!({ "version": version })).expect_success();
    }
    assert_eq!(client.get_object(&bucket, "key").expect_version(), first);
    assert_eq!(collect_garbage(&client, &bucket), [2]);
}

#[test]
fn relocate_by_revision_and_release_the_old_locations() {
    let cluster = get_shared_cluster();
    let client = cluster.connect_http(1);
    let bucket = client.create_bucket();
    client.put_object(&bucket, "key", json!({ "locations": build_locations(1) })).expect_success();
    let mut expected = client.get_object(&bucket, "key").expect_success();
    let request = json!({ "if_revision": expected["revision"], "locations": build_locations(2) });
    let relocated = client.call_on_key("relocate_object", &bucket, "key", request.clone()).expect_success();
    (expected["revision"], expected["locations"]) = (relocated["revision"].clone(), build_locations(2));
    assert_eq!(client.get_object(&bucket, "key").expect_success(), expected);
    assert_eq!(client.get_outcome(&relocated["request_id"])["revision"], relocated["revision"]);
    for key in ["key", "absent"] {
        client
            .call_on_key("relocate_object", &bucket, key, request.clone())
            .expect_error(412, "precondition_failed");
    }
    assert_eq!(
        list_entries(&client, "list_garbage", json!({ "bucket": bucket }), "entries"),
        [Value::Null; 0]
    );
    assert_eq!(collect_garbage(&client, &bucket), [1]);
    assert_eq!(collect_garbage(&client, &bucket), [0; 0]);
}

#[test]
fn list_garbage_of_a_deleted_bucket_unless_its_successor_references_it() {
    let cluster = get_shared_cluster();
    let client = cluster.connect_http(2);
    let bucket = client.create_bucket();
    for (key, volume_id) in [("a", 1), ("b", 2)] {
        client.put_object(&bucket, key, json!({ "locations": build_locations(volume_id) })).expect_success();
        client.delete_object(&bucket, key, json!({})).expect_success();
    }
    for operation in ["delete_bucket", "create_bucket"] {
        client.call_operation(operation, json!({ "bucket": bucket })).expect_success();
    }
    client.put_object(&bucket, "a", json!({ "locations": build_locations(1) })).expect_success();
    assert_eq!(collect_garbage(&client, &bucket), [2]);
    client.delete_object(&bucket, "a", json!({})).expect_success();
    client.call_operation("delete_bucket", json!({ "bucket": bucket })).expect_success();
    assert_eq!(collect_garbage(&client, &bucket), [1]);
    let request = json!({ "bucket": bucket, "garbage_ids": ["x"] });
    client.call_operation("acknowledge_garbage", request).expect_invalid_argument(&["garbage_ids[0]"]);
    let acknowledge_nothing = |bucket: &str| {
        client.call_operation("acknowledge_garbage", json!({ "bucket": bucket, "garbage_ids": [] }))
    };
    acknowledge_nothing(&bucket).expect_success();
    acknowledge_nothing("absent").expect_error(404, "no_such_bucket");
}

#[test]
fn complete_an_upload_repeatably_and_exclude_its_abort() {
    let cluster = get_shared_cluster();
    let client = cluster.connect_http(0);
    let bucket = client.create_bucket();
    let call = |operation, fields| client.call_on_key(operation, &bucket, "key", fields);
    let upload_id =
        call("create_upload", json!({ "metadata": { "a": "b" } })).expect_success()["upload_id"].clone();
    let build_part = |part_number, volume_id| json!({ "upload_id": upload_id, "part_number": part_number, "size": 5, "checksum": "0a", "locations": build_locations(volume_id) });
    for (part_number, volume_id) in [(1, 1), (1, 2), (7, 3)] {
        call("put_part", build_part(part_number, volume_id)).expect_success();
    }
    let page = call("list_parts", json!({ "upload_id": upload_id, "max_parts": 1 })).expect_success();
    assert_eq!((&page["parts"][0]["locations"], &page["is_truncated"]), (&build_locations(2), &json!(true)));
    assert_eq!(
        list_entries(&client, "list_uploads", json!({ "bucket": bucket }), "uploads")[0]["upload_id"],
        upload_id
    );
    client.call_operation("delete_bucket", json!({ "bucket": bucket })).expect_error(409, "bucket_not_empty");

    let build_completion = |checksum| json!({ "upload_id": upload_id, "parts": [{ "part_number": 1, "checksum": checksum }], "checksum": "ff", "if_absent": true });
    call("complete_upload", build_completion("0b")).expect_error(409, "invalid_part");
    let version = call("complete_upload", build_completion("0a")).expect_version();
    assert_eq!(call("complete_upload", build_completion("0a")).expect_version(), version);
    call("abort_upload", json!({ "upload_id": upload_id })).expect_error(404, "no_such_upload");
    call("put_part", build_part(2, 4)).expect_error(404, "no_such_upload");
    let record = client.get_object(&bucket, "key").expect_success();
    assert_eq!((&record["locations"], &record["metadata"]), (&build_locations(2), &json!({ "a": "b" })));
    client.delete_object(&bucket, "key", json!({})).expect_success();
    assert_eq!(collect_garbage(&client, &bucket), [1, 2, 3]);
}

#[test]
fn reproduce_a_version_listing_by_importing_it() {
    let cluster = get_shared_cluster();
    let client = cluster.connect_http(1);
    let [source, target] = [(); 2].map(|()| create_versioned_bucket(&client));
    for key in ["a", "b", "a"] {
        client
            .put_object(&source, key, json!({ "locations": build_locations(1), "metadata": { "k": key } }))
            .expect_success();
    }
    client.delete_object(&source, "b", json!({})).expect_success();
    let export_bucket = |bucket| {
        list_entries(
            &client,
            "list_versions",
            json!({ "bucket": bucket, "include_content": true }),
            "versions",
        )
    };
    let versions = export_bucket(&source);
    for is_imported in [true, false] {
        for mut version in versions.clone() {
            version["bucket"] = json!(target);
            assert_eq!(
                client.call_operation("import_object", version).expect_success()["is_imported"],
                is_imported
            );
        }
    }
    assert_eq!(export_bucket(&target), versions);
    assert!(
        Some(client.put_object(&target, "a", json!({})).expect_version()) > versions[0]["version"].as_u64()
    );
}

#[test]
fn fail_only_the_invalid_request_of_a_batch() {
    let cluster = get_shared_cluster();
    let client = cluster.connect_http(2);
    let (bucket, long_key) = (client.create_bucket(), "k".repeat(1025));
    let valid = json!({ "bucket": bucket, "key": "key" });
    for fields in [
        json!({ "key": long_key, "request_id": format!("01a2f454-0ec4-7362-9f56-da056b806a3b:{bucket}/{long_key}") }),
        json!({ "request_id": "malformed" }),
        json!({ "if_version": -1 }),
        json!({ "unknown_field": 1 }),
        json!({ "timeout_ms": 1 }),
    ] {
        let requests = json!({ "requests": [valid, merge_fields(valid.clone(), fields), valid] });
        let results = &client.call_operation("batch_delete_objects", requests).expect_success()["results"];
        assert_eq!(results[1]["error"]["code"], "invalid_argument", "{results}");
        assert!(results[0]["version"].is_u64() && results[2]["version"].is_u64(), "{results}");
    }
}

#[test]
fn return_a_result_for_each_request_of_a_batch() {
    let cluster = get_shared_cluster();
    let client = cluster.connect_http(2);
    let bucket = client.create_bucket();
    let run_batch = |operation, requests: Vec<Value>| {
        get_array(
            &client.call_operation(operation, json!({ "requests": requests })).expect_success()["results"],
        )
        .to_vec()
    };
    let names: Vec<_> = (0..200).map(|index| json!({ "bucket": bucket, "key": index.to_string() })).collect();
    let mut puts = names.clone();
    for (size, put) in puts.iter_mut().enumerate() {
        (put["size"], put["checksum"], put["locations"]) = (json!(size), json!(""), json!([]));
    }
    puts[7]["if_version"] = json!(1);
    let written = run_batch("batch_put_objects", puts);
    let records = run_batch("batch_get_objects", names.clone());
    assert_eq!(
        [&written[7], &records[7]].map(|result| get_string(&result["error"]["code"])),
        ["precondition_failed", "no_such_key"]
    );
    for index in (0..200).filter(|&index| index != 7) {
        assert_eq!((&records[index]["key"], &records[index]["size"]), (&names[index]["key"], &json!(index)));
        assert_eq!(records[index]["version"], written[index]["version"]);
    }
    assert!(run_batch("batch_delete_objects", names.clone()).iter().all(|result| result["version"].is_u64()));
    assert_eq!(client.list_all(&bucket, json!({})).0, [""; 0]);
    let oversized = json!({ "requests": vec![&names[0]; 1001] });
    client.call_operation("batch_get_objects", oversized).expect_invalid_argument(&["1001", "1000"]);
}

#[test]
fn run_object_model_commands() {
    let cluster = get_shared_cluster();
    let bucket = generate_bucket_name();
    let run_line =
        |line: String| cluster.run_cli(&line.split(' ').chain(["--timeout", "60s"]).collect::<Vec<_>>());
    let run_json = |line: String| run_line(line + " --json").expect_json();
    run_json(format!("bucket create {bucket} --versioning --version-floor 5000"));
    assert_eq!(run_json(format!("bucket get {bucket}"))["versioning"], true);
    let [upload_id, aborted_id] =
        [(); 2].map(|()| run_json(format!("upload create {bucket} key"))["upload_id"].clone());
    run_json(format!("upload abort {bucket} key {aborted_id}"));
    run_line(format!("upload parts {bucket} key {aborted_id}")).expect_failure(3, "no_such_upload");
    run_json(format!("upload put-part {bucket} key {upload_id} 3 --size 7 --checksum 0a --location 4:a1"));
    assert!(
        run_line(format!("upload parts {bucket} key {upload_id}"))
            .expect_success()
            .ends_with("7  0a  4:a1\n")
    );
    assert!(
        run_line(format!("upload list {bucket}")).expect_success().ends_with(&format!(" {upload_id}  key\n"))
    );
    let version =
        run_json(format!("upload complete {bucket} key {upload_id} --part 3:0a --checksum ff"))["version"]
            .clone();
    assert!(version.as_u64() > Some(5000));
    run_json(format!("delete {bucket} key"));
    run_json(format!("relocate {bucket} key --version {version} --if-revision {version} --location 5:b2"));
    assert_eq!(run_json(format!("get {bucket} key --version {version}"))["locations"][0]["volume_id"], 5);
    let listing = run_line(format!("versions {bucket}")).expect_success();
    assert!(listing.lines().count() == 2 && listing.lines().next().unwrap().contains("DELETED"), "{listing}");
    let garbage = run_line(format!("garbage list {bucket} --min-age-ms 0")).expect_success();
    run_json(format!("garbage acknowledge {bucket} {}", garbage.strip_suffix("  4:a1  key\n").unwrap()));
    run_json(format!("delete {bucket} key --version {version}"));
    assert!(
        run_line(format!("garbage list {bucket} --min-age-ms 0")).expect_success().ends_with("  5:b2  key\n")
    );

    let body = json!({ "requests": [{ "bucket": bucket, "key": "key" }] });
    let script = format!("echo '{body}' | {PROGRAM} call batch_get_objects --timeout 60s");
    let output = run_command(cluster.build_client_command("bash").args(["-c", &script])).expect_json();
    assert_eq!(output["results"][0]["error"]["code"], "no_such_key");
}
