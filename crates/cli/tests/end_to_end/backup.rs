//! Export and import.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::path::Path;
use std::process::{Command, Stdio};

use serde_json::{Value, json};

use crate::cluster::{DevCluster, get_shared_cluster};
use crate::compatibility::start_migrated_cluster;
use crate::http::get_array;
use crate::process::{CommandOutput, PROGRAM, wait_until};
use crate::proxy::Proxy;

pub fn run_line(cluster: &DevCluster, line: &str) -> CommandOutput {
    cluster.run_cli(&line.split(' ').chain(["--timeout", "100s", "--json"]).collect::<Vec<_>>())
}

pub fn import_text(cluster: &DevCluster, text: impl AsRef<[u8]>, options: &str) -> CommandOutput {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, text).unwrap();
    run_line(cluster, format!("import {} {options}", file.path().display()).trim_end())
}

pub fn format_source_option(source: &DevCluster) -> String {
    format!("--source-inventory {}/inventory.toml", source.get_directory().display())
}

fn format_object(bucket: &str, key: &str, version: u64) -> String {
    let object = json!({
        "bucket": bucket, "key": key, "version": version, "modified_at": "2020-02-03T04:05:06.789Z", "size": version,
        "checksum": "ab", "locations": [{"volume_id": version, "blob_id": "cd"}], "metadata": {"name": key},
    });
    format!("{}\n", json!({ "object": object }))
}

fn list_object_lines(text: &str) -> Vec<&str> {
    text.lines().filter(|line| line.starts_with(r#"{"object""#)).collect()
}

pub fn export_file(cluster: &DevCluster, path: &Path, options: &str) -> String {
    run_line(cluster, format!("export {} {options}", path.display()).trim_end()).expect_success();
    fs::read_to_string(path).unwrap()
}

#[test]
fn restore_every_version_and_keep_versions_increasing() {
    let (source, target) = (DevCluster::start(3), DevCluster::start(3));
    let mut text = r#"{"bucket": {"name": "history", "versioning": true, "stripe_count": 3}}
        {"bucket": {"name": "photos"}}
        {"bucket": {"name": "unused"}}
        "#
    .to_owned();
    text.extend((0..1500).map(|number| format_object("photos", &format!("猫\n\"{number}"), number + 1)));
    text.extend((0..1500).map(|number| format_object("history", &format!("key-{}", number % 2), number + 1)));
    assert_eq!(
        import_text(&source, text, "").expect_json(),
        json!({"imported_count": 3000, "skipped_count": 0})
    );
    run_line(&source, "delete history key-0").expect_success();
    let deleted_version = run_line(&source, "delete photos deleted").expect_json()["version"].as_u64();

    let path = source.get_directory().join("export.jsonl");
    let exported = export_file(&source, &path, "");
    assert_eq!(list_object_lines(&exported).len(), 3001);
    assert_eq!(exported.matches("2020-02-03T04:05:06.789Z").count(), 3000);
    run_line(&source, &format!("export {}", path.display())).expect_failure(1, "--resume");
    run_line(&source, &format!("export {} --resume", path.display())).expect_failure(1, "is complete");
    let line_ends: Vec<_> = exported.match_indices('\n').map(|(index, _)| index + 1).collect();
    for length in
        [line_ends[0], line_ends[1], line_ends[700] - 1, line_ends[700] + 9, line_ends[1502], line_ends[3004]]
    {
        fs::write(&path, &exported.as_bytes()[..length]).unwrap();
        let resumed = export_file(&source, &path, "--resume");
        let [resumed, expected] =
            [&resumed, &exported].map(|text| text.rsplit_once("restorable_until").unwrap());
        assert!(resumed.0 == expected.0 && resumed.1 != expected.1, "length={length}");
    }

    let option = format_source_option(&source);
    import_text(&target, &exported[..line_ends[999]], &option).expect_failure(1, "the export is incomplete");
    let output = import_text(&target, &exported, &format!("{option} --start-line 1001"));
    assert_eq!(output.expect_json()["imported_count"], 2003);
    assert_eq!(import_text(&target, &exported, &option).expect_json()["skipped_count"], 3001);
    let restored = run_line(&target, "export -").expect_success();
    assert!(list_object_lines(&restored) == list_object_lines(&exported));
    assert!(restored.contains(r#""name":"unused""#));
    let written = run_line(&target, "put photos deleted --size 1 --checksum 00").expect_json();
    assert!(written["version"].as_u64() > deleted_version);
}

#[test]
fn export_a_bucket_again_that_was_recreated_before_the_resumption() {
    let cluster = get_shared_cluster();
    let (bucket, directory) = (cluster.connect_http(0).create_bucket(), tempfile::tempdir().unwrap());
    let path = directory.path().join("export.jsonl");
    run_line(&cluster, &format!("put {bucket} a --size 1 --checksum 00")).expect_success();
    let interrupted = export_file(&cluster, &path, &format!("--no-hold --bucket {bucket}"));
    fs::write(&path, &interrupted[..interrupted.find(r#"{"end""#).unwrap()]).unwrap();
    for line in ["delete NAME a", "bucket delete NAME", "bucket create NAME --versioning", "delete NAME b"] {
        run_line(&cluster, &line.replace("NAME", &bucket)).expect_success();
    }
    let resumed =
        export_file(&cluster, &path, "--resume").replace(&bucket, &crate::http::generate_bucket_name());
    assert_eq!(import_text(&cluster, resumed, "--assume-bytes-exist").expect_json()["imported_count"], 1);
}

#[test]
fn restore_a_bucket_with_the_highest_version_floor() {
    let (cluster, target_cluster) = (DevCluster::start(3), DevCluster::start(3));
    run_line(&cluster, &format!("admin advance-epoch --version-floor {}", 1_u64 << 52)).expect_success();
    let source = crate::http::generate_bucket_name();
    let create_source =
        |floor: u64| run_line(&cluster, &format!("bucket create {source} --version-floor {floor}"));
    create_source((1 << 52) + 1).expect_failure(2, "version_floor");
    create_source(1 << 52).expect_success();
    let put_key = |cluster: &DevCluster, key| {
        cluster.connect_http(0).put_object(&source, key, json!({})).expect_version()
    };
    put_key(&cluster, "exported");
    let exported = run_line(&cluster, &format!("export - --bucket {source}")).expect_success();
    assert_eq!(
        import_text(&target_cluster, exported, "--without-source-inventory").expect_json()["imported_count"],
        1
    );
    assert!(put_key(&target_cluster, "later") > put_key(&cluster, "later"));
}

#[test]
fn exit_with_141_when_the_output_of_an_export_is_closed() {
    let (cluster, (reader, writer)) = (get_shared_cluster(), std::io::pipe().unwrap());
    drop(reader);
    // A child of another test holds the reader until it executes its program.
    while (&writer).write(b"\n").is_ok() {}
    let mut command = cluster.build_client_command(PROGRAM);
    let status =
        command.args(["export", "-", "--no-hold", "--timeout", "100s"]).stdout(writer).status().unwrap();
    assert_eq!(status.code(), Some(141));
}

#[test]
fn reject_a_start_line_beyond_the_file() {
    let (cluster, text) = (get_shared_cluster(), format_object("absent-bucket", "key", 1));
    import_text(&cluster, &text, "--start-line 2").expect_success();
    import_text(&cluster, &text, "--start-line 3").expect_failure(2, "--start-line is 3");
}

#[test]
fn continue_an_interrupted_import_at_its_first_refused_line() {
    let cluster = get_shared_cluster();
    let (client, bucket) = (cluster.connect_http(0), cluster.connect_http(0).create_bucket());
    client.delete_object(&bucket, "deleted", json!({"version": 1})).expect_success();
    let text = ["first", "deleted", "last"].map(|key| format_object(&bucket, key, 1)).concat() + "invalid";
    import_text(&cluster, text, "").expect_failure(1, "--start-line 2.");
}

#[test]
fn escape_control_characters_in_exports_json_and_usage_errors() {
    let cluster = get_shared_cluster();
    let (bucket, key) = (cluster.connect_http(0).create_bucket(), "a\u{9b}\u{202e}b");
    let written = run_line(&cluster, &format!("put {bucket} {key} --size 1 --checksum 00")).expect_json();
    assert!(written["request_id"].as_str().unwrap().ends_with(key));
    for line in ["export - --bucket NAME", "get NAME KEY", "list NAME", "get NAME a KEY"] {
        let output = run_line(&cluster, &line.replace("NAME", &bucket).replace("KEY", key));
        let text = output.stdout + &output.stderr;
        assert!(text.is_ascii() && text.contains("202e"), "{line}: {text:?}");
    }
}

#[test]
fn keep_a_newer_write() {
    let cluster = get_shared_cluster();
    let bucket = cluster.connect_http(0).create_bucket();
    run_line(&cluster, &format!("put {bucket} key --size 77 --checksum 00")).expect_success();
    assert_eq!(
        import_text(&cluster, format_object(&bucket, "key", 1 << 30), "").expect_json()["skipped_count"],
        1
    );
    assert_eq!(run_line(&cluster, &format!("get {bucket} key")).expect_json()["size"], 77);
}

#[test]
fn name_the_line_of_a_bad_record() {
    let cluster = get_shared_cluster();
    let bucket = cluster.connect_http(0).create_bucket();
    let valid = format_object(&bucket, "key", 1);
    for (line, exit_code, expected) in [
        (valid.replace("\"size\"", "\"length\""), 1, "line 3 is invalid: unknown field `length`"),
        (valid.replace("\"size\":1", "\"size\":\"1\""), 1, "in object.size"),
        (format!("[{}]\n", valid.trim_end()), 1, "expected one JSON object per line"),
        (valid[..20].to_owned() + "\n", 1, "line 3 is invalid: EOF"),
        (" ".repeat(9 << 20) + "\n", 1, "line 3 is invalid: it is longer"),
        (format_object(&bucket, &"k".repeat(1025), 1), 2, "line 3: key length"),
        (format_object("absent-bucket", "key", 1), 3, "line 3: bucket"),
        (json!({"bucket": {"name": bucket, "versioning": true}}).to_string() + "\n", 1, "line 3: bucket"),
    ] {
        let output = import_text(&cluster, format!("{valid}\n{line}{valid}"), "");
        output.expect_failure(exit_code, expected);
        assert!(
            ["--start-line 2.", "--start-line 3."].iter().any(|text| output.stderr.contains(text)),
            "{output:?}"
        );
    }
    import_text(&cluster, "", "").expect_failure(1, "is empty");
    import_text(&cluster, b"\xff\xfe{\0", "").expect_failure(1, "not UTF-8");
}

#[test]
fn accept_a_byte_order_mark_and_windows_line_ends() {
    let cluster = get_shared_cluster();
    let bucket = cluster.connect_http(0).create_bucket();
    let text = format!("\u{feff}{}\n{}", format_object(&bucket, "a", 1), format_object(&bucket, "b", 1));
    let result: Value = import_text(&cluster, text.replace('\n', "\r\n").trim_end(), "").expect_json();
    assert_eq!(result["imported_count"], 2);
}

#[test]
fn restore_a_collected_version_only_on_request() {
    let cluster = get_shared_cluster();
    let (client, bucket) = (cluster.connect_http(0), crate::http::generate_bucket_name());
    let text = format!(
        "{}\n{}",
        json!({"bucket": {"name": bucket, "versioning": true}}),
        format_object(&bucket, "key", 1)
    );
    import_text(&cluster, &text, "").expect_success();
    client.delete_object(&bucket, "key", json!({"version": 1})).expect_success();
    let garbage =
        client.call_operation("list_garbage", json!({"bucket": bucket, "min_age_ms": 0})).expect_success();
    let acknowledgement = json!({"bucket": bucket, "garbage_ids": [garbage["entries"][0]["garbage_id"]]});
    client.call_operation("acknowledge_garbage", acknowledgement).expect_success();
    // The second import recreates the bucket.
    for _ in 0..2 {
        let output = import_text(&cluster, &text, "");
        assert!(output.stderr.contains("Refused line 2"), "{output:?}");
        output.expect_failure(4, "--restore-deleted");
        output.expect_failure(4, "after many deletes in its stripe");
        client.get_object(&bucket, "key").expect_error(404, "no_such_key");
        client.call_operation("delete_bucket", json!({"bucket": bucket})).expect_success();
    }
    assert_eq!(import_text(&cluster, &text, "--restore-deleted").expect_json()["imported_count"], 1);
}

#[test]
fn restore_versions_that_a_deleted_bucket_cannot_have_held() {
    // Imports of other tests would raise the version counters that the deletion reports.
    let cluster = DevCluster::start(3);
    for line in [
        "bucket create photos",
        "put photos a --size 0 --checksum 00",
        "delete photos a",
        "bucket delete photos",
    ] {
        run_line(&cluster, line).expect_success();
    }
    let bucket_line = json!({"bucket": {"name": "photos", "version_floor": 1_u64 << 45}});
    let text = format!("{bucket_line}\n{}", format_object("photos", "a", 5_000_000));
    assert_eq!(import_text(&cluster, text, "").expect_json()["imported_count"], 1);
    import_text(&cluster, format_object("photos", "b", 1), "").expect_failure(4, "--restore-deleted");
}

#[test]
fn keep_each_directory_in_one_shard_and_export_the_stripe_depth() {
    let cluster = get_shared_cluster();
    let (client, bucket) = (cluster.connect_http(0), crate::http::generate_bucket_name());
    let keys: Vec<_> = (10..30).map(|number| format!("user/{number}/photo")).collect();
    let mut text = format!("{}\n", json!({"bucket": {"name": bucket, "stripe_depth": 1}}));
    text.extend(keys.iter().map(|key| format_object(&bucket, key, 1)));
    import_text(&cluster, text, "").expect_success();
    let locate_key = |key| client.call_on_key("locate_key", &bucket, key, json!({})).expect_success();
    assert!(keys.iter().all(|key| locate_key(key) == locate_key(&keys[0])));
    for prefix in ["", "user/"] {
        assert_eq!(client.list_all(&bucket, json!({"prefix": prefix})).0, keys);
    }
    let exported = run_line(&cluster, &format!("export - --bucket {bucket}")).expect_success();
    assert!(exported.contains(r#""stripe_depth":1"#), "{exported}");
}

#[test]
fn refuse_any_version_with_locations_after_a_restored_bucket_was_deleted() {
    let (cluster, bucket) = (get_shared_cluster(), crate::http::generate_bucket_name());
    let build_export = |source_floor: u64| {
        let bucket_line = json!({"bucket": {"name": bucket, "version_floor": source_floor + (1 << 45)}});
        format!("{bucket_line}\n{}", format_object(&bucket, "a", source_floor + 1))
    };
    import_text(&cluster, build_export(0), "").expect_success();
    for line in [format!("delete {bucket} a"), format!("bucket delete {bucket}")] {
        run_line(&cluster, &line).expect_success();
    }
    import_text(&cluster, build_export(1 << 46), "").expect_failure(4, "--restore-deleted");
}

#[test]
fn restore_a_bucket_whose_name_is_no_longer_valid() {
    let line = json!({"bucket": {"name": "photos-.old", "version_floor": 1_u64 << 45}});
    let text = format!("{line}\n{}", format_object("photos-.old", "a", 1));
    assert_eq!(import_text(&get_shared_cluster(), text, "").expect_json()["imported_count"], 1);
}

const FULL_RANGE_OPTIONS: &str = "--assume-bytes-exist --restore-deleted --range 00-ffffffffffffffff";

fn import_full_range(cluster: &DevCluster, text: &str, options: &str) -> CommandOutput {
    import_text(cluster, text, &format!("{FULL_RANGE_OPTIONS} {options}"))
}

/// Returns the name of a new bucket and its export, which has `key`. That key is deleted after the export.
fn export_deleted_key(cluster: &DevCluster) -> (String, String) {
    let bucket = cluster.connect_http(0).create_bucket();
    cluster.connect_http(0).put_object(&bucket, "key", json!({})).expect_version();
    // The recreation of a held name would briefly hold the garbage of other tests.
    let text = run_line(cluster, &format!("export - --no-hold --bucket {bucket}")).expect_success();
    run_line(cluster, &format!("delete {bucket} key")).expect_success();
    (bucket, text)
}

#[test]
fn restore_no_object_of_a_deleted_bucket_into_its_successor_with_a_range() {
    let cluster = get_shared_cluster();
    let no_imports = json!({"imported_count": 0, "skipped_count": 0});
    for version_floor in [1_u64 << 46, 0] {
        run_line(&cluster, &format!("admin advance-epoch --version-floor {version_floor}")).expect_success();
        let (bucket, text) = export_deleted_key(&cluster);
        assert_eq!(import_full_range(&cluster, &text, "").expect_json()["imported_count"], 1);
        for command in [format!("delete {bucket} key"), format!("bucket delete {bucket}")] {
            run_line(&cluster, &command).expect_success();
        }
        assert_eq!(import_full_range(&cluster, &text, "").expect_json(), no_imports);
        run_line(&cluster, &format!("bucket create {bucket} --version-floor {version_floor}"))
            .expect_success();
        for options in ["--start-line 1", "--start-line 3"] {
            import_full_range(&cluster, &text, options).expect_failure(4, "another bucket of that name");
        }
        assert_eq!(
            import_full_range(&cluster, &text, &format!("--skip-bucket {bucket}")).expect_json(),
            no_imports
        );
        cluster.connect_http(0).get_object(&bucket, "key").expect_error(404, "no_such_key");
    }
}

#[test]
fn report_unrestored_range_of_existing_bucket_that_an_import_filled() {
    let cluster = get_shared_cluster();
    let ((source, text), target) = (export_deleted_key(&cluster), crate::http::generate_bucket_name());
    let text = text.replace(&source, &target);
    run_line(&cluster, &format!("bucket create {target} --version-floor 1000")).expect_success();
    import_text(&cluster, &text, "--assume-bytes-exist").expect_success();
    run_line(&cluster, &format!("delete {target} key")).expect_success();
    import_full_range(&cluster, &text, "").expect_failure(4, "--restore-bucket");
    import_full_range(&cluster, &format!("{text}\ninvalid"), "").expect_failure(1, "--start-line 3.");
    let counts = import_full_range(&cluster, &text, &format!("--restore-bucket {target}")).expect_json();
    assert_eq!(counts["imported_count"], 1);
}

#[test]
fn report_unrestored_range_of_bucket_that_never_existed() {
    let text = format_object("absent-bucket", "key", 1);
    import_full_range(&get_shared_cluster(), &text, "").expect_failure(4, "it does not exist");
}

/// Recreates the bucket between two lines of an import. `command` names the endpoints.
fn check_recreation_during_import(cluster: &DevCluster, mut command: Command, options: &str) {
    let (bucket, text) = export_deleted_key(cluster);
    let (first_lines, _end_line) = text.trim_end().rsplit_once('\n').unwrap();
    command.args(["import", "-", "--timeout", "100s"]).args(options.split(' '));
    let mut child = command.stdin(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    writeln!(child.stdin.as_mut().unwrap(), "{first_lines}").unwrap();
    wait_until(|| {
        let output = run_line(cluster, &format!("get {bucket} key"));
        if output.exit_code == Some(0) { Ok(()) } else { Err(format!("{output:?}")) }
    });
    for line in ["delete NAME key", "bucket delete NAME", "bucket create NAME"] {
        run_line(cluster, &line.replace("NAME", &bucket)).expect_success();
    }
    let last_lines = format_object(&bucket, "late", 1) + r#"{"end": {"object_count": 2}}"#;
    writeln!(child.stdin.as_mut().unwrap(), "{last_lines}").unwrap();
    let output = child.wait_with_output().unwrap();
    cluster.connect_http(0).get_object(&bucket, "late").expect_error(404, "no_such_key");
    assert_eq!(output.status.code(), Some(3), "{output:?}");
    assert!(String::from_utf8_lossy(&output.stderr).contains("deleted during the import"), "{output:?}");
}

#[test]
fn import_no_object_into_bucket_that_is_recreated_meanwhile() {
    let cluster = get_shared_cluster();
    for options in ["--assume-bytes-exist --restore-deleted", FULL_RANGE_OPTIONS] {
        check_recreation_during_import(&cluster, cluster.build_client_command(PROGRAM), options);
    }
}

#[test]
fn import_no_object_through_proxy_into_bucket_that_is_recreated_meanwhile() {
    let cluster = get_shared_cluster();
    let proxy = Proxy::start(&cluster);
    let mut command = cluster.build_client_command(PROGRAM);
    command.env("ZONEMETA_ENDPOINT", &proxy.address);
    check_recreation_during_import(&cluster, command, FULL_RANGE_OPTIONS);
}

/// Without versioning, the second version would make the bytes of the first garbage.
#[test]
fn refuse_to_continue_an_import_in_a_bucket_with_other_versioning() {
    let cluster = get_shared_cluster();
    let bucket = cluster.connect_http(0).create_bucket();
    let line = json!({"bucket": {"name": bucket, "versioning": true}});
    let text = format!("{line}\n{}{}", format_object(&bucket, "key", 1), format_object(&bucket, "key", 2));
    import_text(&cluster, text, "--start-line 2").expect_failure(1, "exists with versioning=false");
    cluster.connect_http(0).get_object(&bucket, "key").expect_error(404, "no_such_key");
}

#[test]
fn require_decision_for_range_of_export_in_format_1() {
    let cluster = start_migrated_cluster();
    cluster.wait_until_replicated();
    let (bucket, text) = export_deleted_key(&cluster);
    let convert_line = |line: &str| {
        let mut value: serde_json::Value = serde_json::from_str(line).unwrap();
        if let Some(header) = value.get_mut("header") {
            *header = json!({ "format_version": 1, "started_at": header["started_at"], "buckets": header["buckets"] });
        } else if let Some(serde_json::Value::Object(fields)) = value.get_mut("bucket") {
            fields.remove("creation_token");
        }
        format!("{value}\n")
    };
    let text = String::from_iter(text.lines().map(convert_line));
    import_full_range(&cluster, &text, "").expect_failure(4, "no creation_token");
    let counts = import_full_range(&cluster, &text, &format!("--restore-bucket {bucket}")).expect_json();
    assert_eq!(counts["imported_count"], 1);
}

#[test]
fn restore_an_empty_shard_and_undo_no_delete_of_another() {
    let (mut cluster, directory) = (DevCluster::start(6), tempfile::tempdir().unwrap());
    cluster.wait_until_replicated();
    let keys = Vec::from_iter((0..24).map(|number| format!("key-{number:02}")));
    let objects = String::from_iter(keys.iter().map(|key| format_object("photos", key, 1)));
    let buckets = ["photos", "removed"].map(|name| json!({"bucket": {"name": name, "stripe_count": 1024}}));
    import_text(&cluster, format!("{}\n{}\n{objects}", buckets[0], buckets[1]), "").expect_success();
    let text = export_file(&cluster, &directory.path().join("export"), "");
    run_line(&cluster, "bucket delete removed").expect_success();

    let locate_key =
        |key| run_line(&cluster, &format!("locate photos {key}")).expect_json()["shard_id"].clone();
    let shard_ids = Vec::from_iter(keys.iter().map(locate_key));
    let status = run_line(&cluster, "status").expect_json();
    let controller_voters = get_array(&status["controller"]["voters"]);
    let shard = get_array(&status["shards"]).iter().find(|shard| {
        let voters = get_array(&shard["voters"]);
        let shared_count = voters.iter().filter(|voter| controller_voters.contains(voter)).count();
        shard_ids.contains(&shard["id"]) && voters.len() == 3 && shared_count <= 1
    });
    let shard = shard.expect("every shard with a key has two of the controller's voters");
    let mut lost_keys = Vec::new();
    for (key, shard_id) in keys.iter().zip(&shard_ids) {
        if *shard_id == shard["id"] {
            lost_keys.push(key);
        } else {
            run_line(&cluster, &format!("delete photos {key}")).expect_success();
        }
    }

    let indexes = get_array(&shard["voters"]).iter().map(|voter| voter.as_u64().unwrap() as usize - 1);
    indexes.clone().for_each(|index| cluster.kill_node(index));
    for index in indexes {
        fs::remove_dir_all(&cluster.nodes[index].data_dir).unwrap();
        cluster.restart_node(index);
    }
    let report = wait_until(|| {
        let output = cluster.run_admin(&format!("recover --accept-data-loss --shard {}", shard["id"]));
        if output.exit_code == Some(0) { Ok(output.expect_json()) } else { Err(format!("{output:?}")) }
    });
    // Other shards have lost their quorums, so a write to a key outside of the range would fail the import.
    let options = format!("--restore-deleted --range {}", report["shards"][0]["range"].as_str().unwrap());
    let counts = import_text(&cluster, &text, &options).expect_json();
    assert_eq!(counts, json!({"imported_count": lost_keys.len(), "skipped_count": 0}));
    for key in lost_keys {
        run_line(&cluster, &format!("get photos {key}")).expect_success();
    }
    run_line(&cluster, "bucket get removed").expect_failure(3, "no_such_bucket");
}

#[test]
fn export_and_import_a_partition_whose_versioning_is_turned_on_meanwhile() {
    let cluster = get_shared_cluster();
    let bucket = crate::http::generate_bucket_name();
    let mut text = format!("{}\n", json!({"bucket": {"name": bucket, "stripe_count": 1}}));
    text.extend((0..8000).map(|index| format_object(&bucket, &format!("{index:04}"), 1)));
    import_text(&cluster, text, "").expect_success();
    let listing = run_line(&cluster, &format!("partitions {bucket} --max-count 1")).expect_json();
    let exported =
        export_during_update(&cluster, &bucket, ["--partition", listing["partitions"][0].as_str().unwrap()]);
    let renamed = exported.replace(&bucket, &crate::http::generate_bucket_name());
    assert_eq!(import_text(&cluster, &renamed, "").expect_json()["imported_count"], 8002);
}

/// Turns on versioning and writes the last two keys while the export waits for its reader.
fn export_during_update(cluster: &DevCluster, bucket: &str, options: [&str; 2]) -> String {
    let mut command = cluster.build_client_command(PROGRAM);
    let mut export = command.args(["export", "-"]).args(options).stdout(Stdio::piped()).spawn().unwrap();
    let (mut output, mut exported) = (BufReader::new(export.stdout.take().unwrap()), String::new());
    output.read_line(&mut exported).unwrap();
    for line in
        ["bucket update NAME --versioning", "put NAME 7998 --size 1 --checksum 00", "delete NAME 7999"]
    {
        run_line(cluster, &line.replace("NAME", bucket)).expect_success();
    }
    output.read_to_string(&mut exported).unwrap();
    assert!(export.wait().unwrap().success());
    exported
}

#[test]
fn export_and_import_a_bucket_whose_versioning_is_turned_on_meanwhile() {
    let cluster = get_shared_cluster();
    let bucket = cluster.connect_http(0).create_bucket();
    // More pages than the export buffers while nothing reads its output.
    let text: String = (0..8000).map(|index| format_object(&bucket, &format!("{index:04}"), 1)).collect();
    import_text(&cluster, text, "").expect_success();
    let exported = export_during_update(&cluster, &bucket, ["--bucket", &bucket]);
    assert_eq!((list_object_lines(&exported).len(), exported.matches(r#"{"bucket":{"#).count()), (8002, 2));

    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, &exported[..exported.rfind(r#""7900""#).unwrap()]).unwrap();
    assert!(
        list_object_lines(&export_file(&cluster, file.path(), "--resume")) == list_object_lines(&exported)
    );

    let target = crate::http::generate_bucket_name();
    let renamed = exported.replace(&bucket, &target);
    for expected_count in [8002, 0] {
        assert_eq!(import_text(&cluster, &renamed, "").expect_json()["imported_count"], expected_count);
    }
    let copy = run_line(&cluster, &format!("export - --bucket {target}")).expect_success();
    assert!(list_object_lines(&copy) == list_object_lines(&renamed));
}

#[test]
fn name_a_time_before_1970() {
    let text = format_object("photos", "key", 1).replace("2020-", "1969-");
    let output = import_text(&crate::cluster::get_shared_cluster(), text, "");
    output.expect_failure(1, "the time is 1969-02-03T04:05:06.789Z; expected 1970 or later");
}

#[test]
fn export_partitions_whose_imports_restore_every_version() {
    let (source, target) = (DevCluster::start(3), DevCluster::start(3));
    let mut text = r#"{"bucket": {"name": "history", "versioning": true}}
        {"bucket": {"name": "photos"}}
        {"bucket": {"name": "unused", "stripe_count": 1}}
        "#
    .to_owned();
    text.extend((1..=3500).map(|number| format_object("photos", &format!("key-{number}"), number)));
    text.extend((1..=200).map(|number| format_object("history", &format!("key-{}", number % 20), number)));
    import_text(&source, text, "").expect_success();
    run_line(&source, "delete history key-0").expect_success();
    let list_partitions = |options| {
        let listing = run_line(&source, &format!("partitions {options}")).expect_json();
        Vec::<String>::from_iter(
            listing["partitions"].as_array().unwrap().iter().map(crate::http::get_string),
        )
    };
    let (path, mut object_count) = (source.get_directory().join("export.jsonl"), 0);
    for partition in list_partitions("--max-count 3") {
        let exported = export_file(&source, &path, &format!("--partition {partition}"));
        object_count += list_object_lines(&exported).len();
        import_text(&target, &exported, &format_source_option(&source)).expect_success();
        fs::write(&path, &exported[..exported.len() / 2]).unwrap();
        run_line(&source, &format!("export {} --resume", path.display())).expect_failure(1, "of a partition");
        fs::remove_file(&path).unwrap();
    }
    let [exported, restored] =
        [&source, &target].map(|cluster| run_line(cluster, "export -").expect_success());
    assert!(object_count == 3701 && list_object_lines(&restored) == list_object_lines(&exported));
    assert!(restored.contains(r#""name":"unused""#));

    let partition = &list_partitions("history --max-count 1")[0];
    let exported = run_line(&source, &format!("export - --partition {partition}")).expect_success();
    assert_eq!((list_object_lines(&exported).len(), exported.contains("photos")), (201, false));
    run_line(&source, "export - --partition wrong").expect_failure(2, "partition");
}

#[test]
fn refuse_to_resume_a_running_export_or_that_of_another_cluster() {
    let (source, other) = (DevCluster::start(3), get_shared_cluster());
    let path = source.get_directory().join("export.jsonl");
    run_line(&source, "bucket create photos").expect_success();
    let exported = export_file(&source, &path, "--no-hold");
    let partial = &exported[..exported.len() - 5];
    fs::write(&path, partial).unwrap();
    let resume = format!("export {} --resume", path.display());
    run_line(&other, &resume).expect_failure(1, "is an export of cluster");
    let file = fs::File::open(&path).unwrap();
    file.lock().unwrap();
    run_line(&source, &resume).expect_failure(1, "another export is still writing it");
    assert_eq!(fs::read_to_string(&path).unwrap(), partial);
    file.unlock().unwrap();
    // Only the time of the `end` line differs.
    let remove_time = |text: &str| text.rsplit_once("latest_request_time").unwrap().0.to_owned();
    assert_eq!(remove_time(&export_file(&source, &path, "--resume")), remove_time(&exported));
}
