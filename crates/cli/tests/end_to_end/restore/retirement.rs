//! A cluster that collects a source's bytes, and the later restores of that source's backups.

use super::*;

/// Has a backup in `backup`, and an export in `export`.
fn start_source(directory: &Path) -> DevCluster {
    let source = DevCluster::start(3);
    for name in ["photos", "videos"] {
        run_line(&source, &format!("bucket create {name}")).expect_success();
        put_volume(&source.connect_http(0), name, "key", 1);
    }
    for command in ["backup", "export"] {
        run_line(&source, &format!("{command} {}", directory.join(command).display())).expect_success();
    }
    source
}

fn format_restore(source: &DevCluster, location: &Path) -> String {
    format!("restore {} {}", location.display(), format_source_option(source))
}

#[test]
fn retire_the_source_of_a_source() {
    let directory = tempfile::tempdir().unwrap();
    let (first, second, third) = (start_source(directory.path()), DevCluster::start(3), DevCluster::start(3));
    let (restore, location) =
        (format_restore(&first, &directory.path().join("backup")), directory.path().join("second"));
    run_line(&second, &restore).expect_success();
    run_line(&second, &format!("backup {}", location.display())).expect_success();
    run_line(&third, &format_restore(&second, &location)).expect_success();
    run_line(&third, "admin holds retire-source").expect_success();
    run_line(&first, &restore).expect_failure(4, "has retired");
}

#[test]
fn retire_the_source_of_an_import() {
    let directory = tempfile::tempdir().unwrap();
    let (source, target) = (start_source(directory.path()), DevCluster::start(3));
    let import = format!("import {}/export {}", directory.path().display(), format_source_option(&source));
    run_line(&target, &import).expect_success();
    run_line(&target, "admin holds retire-source").expect_success();
    run_line(&source, &format_restore(&source, &directory.path().join("backup")))
        .expect_failure(4, "has retired");
}

#[test]
fn retire_the_source_at_the_release_of_a_restore_hold_and_refuse_its_other_buckets() {
    let directory = tempfile::tempdir().unwrap();
    let (source, target) = (start_source(directory.path()), DevCluster::start(3));
    let restore = format_restore(&source, &directory.path().join("backup"));
    run_line(&target, &format!("{restore} --bucket photos")).expect_success();
    let hold_id = run_line(&target, "admin holds list").expect_json()["holds"][0]["hold_id"].take();
    let request = json!({"hold_id": hold_id, "accept_data_loss": true});
    assert_eq!(target.connect_http(0).call_operation("release_garbage_hold", request).status, 412);
    release_first_hold(&target);
    run_line(&source, &restore).expect_failure(4, "has retired");
    // Another restored cluster may be collecting the bytes of that bucket.
    run_line(&target, &format!("{restore} --bucket videos")).expect_failure(4, "has retired");
}

#[test]
fn refuse_a_collected_bucket_although_no_inventory_records_the_retirement() {
    let directory = tempfile::tempdir().unwrap();
    let (source, target) = (start_source(directory.path()), DevCluster::start(3));
    let restore = format_restore(&source, &directory.path().join("backup"));
    run_line(&target, &restore).expect_success();
    std::fs::remove_file(target.get_directory().join("inventory.sources.jsonl")).unwrap();
    run_line(&target, "admin holds retire-source").expect_success();
    run_line(&target, &restore).expect_failure(4, "Not restoring bucket photos");
}

/// journal/bugs/retired-source-stays-restorable.md has the cause.
#[test]
#[should_panic(expected = "the source's backup is restorable")]
fn known_issue_restore_bytes_that_the_target_of_an_import_lists_as_garbage() {
    let directory = tempfile::tempdir().unwrap();
    let (source, target) = (start_source(directory.path()), DevCluster::start(3));
    let import = format!("import {}/export {}", directory.path().display(), format_source_option(&source));
    run_line(&target, &import).expect_success();
    let client = target.connect_http(0);
    client.delete_object("photos", "key", json!({})).expect_version();
    wait_until(|| {
        (list_garbage_volumes(&client, "photos") == [1]).then_some(()).ok_or("no garbage".to_owned())
    });
    let output = run_line(&source, &format_restore(&source, &directory.path().join("backup")));
    assert_ne!(output.exit_code, Some(0), "the source's backup is restorable");
}
