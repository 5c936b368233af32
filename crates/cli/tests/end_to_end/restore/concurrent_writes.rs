//! Writes that arrive while a restore in the source runs.

use rustix::process::Signal;

use super::*;
use crate::process::send_signal;

const FILLER_COUNT: usize = 5000;
const PROBE_COUNT: usize = 8;
/// The first has one stripe, whose changes are read before its first put. Most stripes of the others are read later.
const BUCKETS: [&str; 3] = ["filled", "photos", "history"];

fn write_filler_keys(client: &HttpClient, operation: &str, fields: &Value) {
    for start in (0..FILLER_COUNT).step_by(1000) {
        let build_request =
            |index| merge_fields(json!({"bucket": "filled", "key": format!("{index:05}")}), fields.clone());
        let request = json!({"requests": Vec::from_iter((start..start + 1000).map(build_request))});
        wait_until(|| {
            let results =
                client.call_operation(operation, request.clone()).check_success()?["results"].take();
            let failure = get_array(&results).iter().find(|result| result.get("error").is_some());
            failure.map_or(Ok(()), |result| Err(result.to_string()))
        });
    }
}

fn visit_probes(kind: &str, mut visit: impl FnMut(&str, &str)) {
    BUCKETS
        .iter()
        .for_each(|bucket| (0..PROBE_COUNT).for_each(|index| visit(bucket, &format!("{kind}-{index}"))));
}

fn check_concurrent_writes(has_feed: bool) {
    let (cluster, directory) = (DevCluster::start(3), tempfile::tempdir().unwrap());
    let client = cluster.connect_http(0);
    for options in ["filled --stripe-count 1", "photos", "history --versioning"] {
        run_line(&cluster, &format!("bucket create {options}")).expect_success();
    }
    let put_probes =
        |kind, volume_id| visit_probes(kind, |bucket, key| _ = put_volume(&client, bucket, key, volume_id));
    let delete_probes = |kind| {
        visit_probes(kind, |bucket, key| _ = client.delete_object(bucket, key, json!({})).expect_version())
    };
    write_filler_keys(
        &client,
        "batch_put_objects",
        &json!({"size": 1, "checksum": "00", "locations": build_locations(1)}),
    );
    ["overwritten", "tagged", "deleted", "recycled", "redeleted", "relocated", "erased", "reverted"]
        .into_iter()
        .for_each(|kind| put_probes(kind, 1));
    put_probes("reverted", 2);
    run_line(&cluster, &format!("backup {}", directory.path().display())).expect_success();
    write_filler_keys(&client, "batch_delete_objects", &json!({}));
    ["recycled", "redeleted"].into_iter().for_each(delete_probes);
    put_probes("relocated", 8);
    let mut command = cluster.build_client_command(PROGRAM);
    command.args(["restore", "--delete-newer", "--concurrency=1"]).arg(directory.path());
    if !has_feed {
        release_first_hold(&cluster);
        command.arg("--assume-bytes-exist");
    }
    mark_time();

    let mut restore = ChildGuard(command.spawn().unwrap());
    wait_until(|| client.get_object("filled", "00000").check_success());
    send_signal(restore.0.id(), Signal::STOP);
    ["overwritten", "uploaded", "recycled"].into_iter().for_each(|kind| put_probes(kind, 5));
    ["deleted", "recycled", "redeleted"].into_iter().for_each(delete_probes);
    visit_probes("tagged", |bucket, key| {
        client
            .call_on_key("update_metadata", bucket, key, json!({"set": {"origin": "tag"}}))
            .expect_success();
    });
    for kind in ["erased", "reverted"] {
        visit_probes(kind, |bucket, key| {
            let version = client.get_object(bucket, key).expect_success()["version"].take();
            client.delete_object(bucket, key, json!({"version": version})).expect_version();
        });
    }
    visit_probes("relocated", |bucket, key| {
        let record = client.get_object(bucket, key).expect_success();
        if record["locations"] == build_locations(8) {
            // It fails if a put of the restore was in flight.
            let relocation = json!({"if_revision": record["revision"], "locations": build_locations(9)});
            client.call_on_key("relocate_object", bucket, key, relocation);
        }
    });
    send_signal(restore.0.id(), Signal::CONT);
    assert!(restore.0.wait().unwrap().success());

    let volumes = [("overwritten", Some(5)), ("uploaded", Some(5)), ("relocated", Some(1))];
    for (kind, expected) in
        volumes.into_iter().chain(["deleted", "recycled", "redeleted", "erased"].map(|kind| (kind, None)))
    {
        visit_probes(kind, |bucket, key| {
            assert_eq!(get_volume(&client, bucket, key), expected, "{bucket}/{key}")
        });
    }
    visit_probes("reverted", |bucket, key| {
        assert_eq!(get_volume(&client, bucket, key), (bucket == "history").then_some(1), "{bucket}/{key}")
    });
    visit_probes("tagged", |bucket, key| {
        assert_eq!(
            client.get_object(bucket, key).expect_success()["metadata"]["origin"],
            "tag",
            "{bucket}/{key}"
        )
    });
    assert_eq!(get_volume(&client, "filled", &format!("{:05}", FILLER_COUNT - 1)), Some(1));
}

#[test]
fn keep_every_kind_of_concurrent_write_and_follow_concurrent_relocations() {
    check_concurrent_writes(true);
}

#[test]
fn keep_every_kind_of_concurrent_write_without_the_changes_since_the_backup() {
    check_concurrent_writes(false);
}
