//! Backups that must not be restored, and bad arguments.

use std::fs;
use std::path::PathBuf;

use super::*;

fn list_files(path: &Path) -> Vec<PathBuf> {
    let Ok(entries) = fs::read_dir(path) else { return vec![path.to_owned()] };
    entries.flat_map(|entry| list_files(&entry.unwrap().path())).collect()
}

#[test]
fn refuse_a_damaged_incomplete_or_expired_backup_before_any_write() {
    let (source, target, directory) =
        (DevCluster::start(3), DevCluster::start(3), tempfile::tempdir().unwrap());
    let (client, location) = (source.connect_http(0), directory.path().join("backup"));
    run_line(&source, "bucket create photos --stripe-count 4").expect_success();
    (0..40).for_each(|number| _ = put_volume(&client, "photos", &format!("key-{number}"), number));
    let (backup, restore) = (
        format!("backup {}", location.display()),
        format!("restore --without-source-inventory {}", location.display()),
    );
    run_line(&source, &backup).expect_success();
    put_volume(&client, "photos", "key-0", 100);
    let end_time = run_line(&source, &backup).expect_json()["end_time"].take();
    client.delete_object("photos", "key-1", json!({})).expect_version();
    let source_contents = read_contents(&source);

    // The deletion of a superseded manifest may time out.
    let mut manifests = list_files(&location.join("00000001/progress"));
    manifests.sort();
    manifests.iter().rev().skip(1).for_each(|path| fs::remove_file(path).unwrap());
    let files = list_files(&location);
    assert_eq!(
        files.len(),
        4 + 4 + 2,
        "expected the documents, a scan file for each stripe and two change files: {files:?}"
    );
    for path in files {
        let (bytes, name) = (fs::read(&path).unwrap(), path.file_name().unwrap().to_str().unwrap());
        let mut flipped = bytes.clone();
        flipped[bytes.len() / 2] ^= 1;
        for damaged in [Some(&flipped[..]), Some(&bytes[..bytes.len() - 1]), Some(&[]), None] {
            damaged.map_or_else(|| fs::remove_file(&path), |damaged| fs::write(&path, damaged)).unwrap();
            // Another file has the same content.
            if ["backup.json", "manifest-0.json"].contains(&name) {
                let summary = run_line(&target, &format!("{restore} --dry-run")).expect_json();
                assert_eq!((&summary["end_time"], &summary["restored_count"]), (&end_time, &json!(40)));
                continue;
            }
            for (cluster, options) in [(&source, ""), (&target, " --process-count 64 --process-index 63")] {
                let output = run_line(cluster, &format!("{restore}{options}"));
                assert!(
                    matches!(output.exit_code, Some(2 | 4)) && output.stderr.contains(name),
                    "{name}: {output:?}"
                );
            }
        }
        fs::write(&path, bytes).unwrap();
    }
    for (options, exit_code, message) in [
        ("--as-of 2020-01-01T00:00:00Z", 2, "expected a time from"),
        ("--as-of 2200-01-01T00:00:00Z", 2, "expected a time from"),
        ("--as-of yesterday", 2, "--as-of"),
        ("--prefix a", 2, "--bucket"),
        ("--bucket absent", 3, "no such bucket"),
        ("--process-count 2 --process-index 2", 2, "--process-index is 2"),
    ] {
        [&source, &target].into_iter().for_each(|cluster| {
            run_line(cluster, &format!("{restore} {options}")).expect_failure(exit_code, message)
        });
    }
    run_line(&target, &format!("{restore} --delete-newer")).expect_failure(2, "require the backup's source");
    run_line(&source, &format!("backup {}", directory.path().display()))
        .expect_failure(2, "or an empty location");
    run_line(&source, "backup ftp://host/path").expect_failure(2, "LOCATION is");
    run_line(&source, &format!("{restore}/absent")).expect_failure(2, "LOCATION is");

    let summary = run_line(&source, &format!("{backup}-expired --hold 5s")).expect_json();
    wait_until(|| {
        (jiff::Timestamp::now() > parse_time(&summary["restorable_until"]))
            .then_some(())
            .ok_or("it is restorable".to_owned())
    });
    [&source, &target].into_iter().for_each(|cluster| {
        run_line(cluster, &format!("{restore}-expired")).expect_failure(4, "was restorable until")
    });
    assert_eq!(read_contents(&source), source_contents);
    assert_eq!(run_line(&target, "bucket list").expect_json()["buckets"], json!([]));
    run_line(&target, &format!("{restore}-expired --assume-bytes-exist")).expect_success();
    assert_eq!(read_contents(&target), source_contents);
}

#[test]
fn refuse_a_backup_or_an_export_in_another_cluster_without_the_inventory_or_after_a_release() {
    let (source, target, directory) =
        (DevCluster::start(3), DevCluster::start(3), tempfile::tempdir().unwrap());
    let (client, location) = (source.connect_http(0), directory.path().display());
    run_line(&source, "bucket create photos").expect_success();
    put_volume(&client, "photos", "key", 1);
    // As on a host without the inventory.
    let run_elsewhere = |line: &str| {
        let mut command = source.build_client_command(PROGRAM);
        crate::process::run_command(command.env_remove("ZONEMETA_INVENTORY").args(line.split(' ')))
    };
    run_elsewhere(&format!("backup {location}")).expect_success();
    let export = run_elsewhere("export -").expect_success();
    run_line(&source, &format!("admin advance-epoch --version-floor {}", 20_u64 << 45)).expect_success();
    let source_version = put_volume(&client, "photos", "key", 2);
    run_line(&target, &format!("restore {location}")).expect_failure(2, "--source-inventory is required");

    let holds = run_line(&source, "admin holds list").expect_json()["holds"].take();
    for hold_id in get_array(&holds).iter().map(|hold| &hold["hold_id"]) {
        let response = client
            .call_operation("release_garbage_hold", json!({"hold_id": hold_id, "accept_data_loss": true}));
        assert!(response.check_success().is_err_and(|error| error.contains("must be recorded")));
        let release = format!("admin holds release {hold_id} --accept-data-loss");
        run_elsewhere(&release).expect_failure(4, "--inventory");
        run_line(&source, &release).expect_success();
    }
    wait_until(|| {
        (list_garbage_volumes(&client, "photos") == [1]).then_some(()).ok_or("no garbage".to_owned())
    });
    let source_option = format_source_option(&source);
    let restore = format!("restore {location} {source_option}");
    run_line(&target, &restore).expect_failure(4, "was released");
    crate::backup::import_text(&target, export, &source_option).expect_failure(4, "was released");
    assert_eq!(run_line(&target, "bucket list").expect_json()["buckets"], json!([]));
    run_line(&target, &format!("{restore} --assume-bytes-exist")).expect_success();
    assert!(put_volume(&target.connect_http(0), "photos", "key", 3) > source_version);
}

#[test]
fn refuse_a_time_at_which_a_commit_clock_was_ahead() {
    use zonemeta_backup::{Manifest, decode_document, encode_document};
    use zonemeta_protocol::Timestamp;
    let (cluster, directory) = (DevCluster::start(3), tempfile::tempdir().unwrap());
    let location = directory.path().display();
    run_line(&cluster, &format!("backup {location}")).expect_success();
    let as_of = mark_time();
    let time_ms = as_of.as_millisecond() as u64;
    for path in list_files(&directory.path().join("00000001/progress")) {
        let mut manifest: Manifest = decode_document("the manifest", &fs::read(&path).unwrap()).unwrap();
        manifest.add_clock_lead(Timestamp(time_ms)..Timestamp(time_ms + 1));
        fs::write(path, encode_document(&manifest)).unwrap();
    }
    for option in ["--as-of", "--changed-after", "--changed-before"] {
        let restore = format!("restore {location} {option} {as_of}");
        run_line(&cluster, &restore).expect_failure(4, "a shard's clock was ahead");
        run_line(&cluster, &format!("{restore} --by-commit-clock")).expect_success();
    }
    run_line(&cluster, &format!("restore {location} --as-of {}", mark_time())).expect_success();
}
