//! What `zonemeta backup` reports as restorable must be so.

use std::fs;
use std::time::Duration;

use zonemeta_backup::{Manifest, decode_document, encode_document};

use super::*;

struct Fixture {
    cluster: DevCluster,
    directory: tempfile::TempDir,
}

impl Fixture {
    fn start() -> Fixture {
        let fixture = Fixture { cluster: DevCluster::start(3), directory: tempfile::tempdir().unwrap() };
        run_line(&fixture.cluster, "bucket create photos --stripe-count 4").expect_success();
        fixture.put_keys("first");
        fixture
    }

    fn put_keys(&self, prefix: &str) {
        let client = self.cluster.connect_http(0);
        (0..20).for_each(|number| _ = put_volume(&client, "photos", &format!("{prefix}-{number}"), number));
    }

    fn run_command(&self, command: &str) -> crate::process::CommandOutput {
        run_line(&self.cluster, &format!("{command} {}", self.directory.path().display()))
    }

    fn run_process(&self, process_count: usize, index: usize, options: &str) -> Value {
        self.run_command(&format!("backup --process-count {process_count} --process-index {index}{options}"))
            .expect_json()
    }

    fn get_path(&self, name: &str) -> std::path::PathBuf {
        self.directory.path().join(name)
    }

    fn check_restore(&self) {
        let (target, location) = (DevCluster::start(3), self.directory.path().display());
        run_line(&target, &format!("restore {location} {}", format_source_option(&self.cluster)))
            .expect_success();
        assert_eq!(read_contents(&target), read_contents(&self.cluster));
    }
}

#[test]
fn repair_a_backup_that_has_lost_its_identity_a_data_file_or_its_manifests() {
    let fixture = Fixture::start();
    fixture.run_command("backup").expect_success();
    fs::remove_file(fixture.get_path("backup.json")).unwrap();
    fixture.run_command("restore --dry-run").expect_success();
    fixture.run_command("backup").expect_success();
    assert!(fixture.get_path("backup.json").exists());

    fs::remove_file(fs::read_dir(fixture.get_path("00000001/scan")).unwrap().next().unwrap().unwrap().path())
        .unwrap();
    let earlier = fixture.run_command("backup").expect_json();
    fixture.run_command("restore --dry-run").expect_success();

    // The damage of an earlier generation affects no later one.
    fs::write(fixture.get_path("00000001/plan.json"), "damaged").unwrap();
    fixture.put_keys("second");
    fixture.run_command("backup --hold 2d").expect_success();
    fixture.run_command("restore --dry-run").expect_success();

    fs::remove_dir_all(fixture.get_path("00000003/progress")).unwrap();
    fixture.run_command("restore --dry-run").expect_failure(4, "00000003/progress/0/");
    fs::remove_file(fixture.get_path("00000003/manifest-0.json")).unwrap();
    fixture.run_command("restore --dry-run").expect_failure(4, "00000003/manifest-0.json");
    fixture
        .run_command(&format!("restore --dry-run --as-of {}", get_string(&earlier["end_time"])))
        .expect_success();
    fixture.run_command("backup").expect_success();
    fixture.check_restore();
}

#[test]
fn apply_another_hold_to_an_unfinished_scan() {
    let fixture = Fixture::start();
    fixture.run_process(2, 0, " --hold 1h");
    let summary = fixture.run_command("backup --hold 7d").expect_json();
    assert!(
        parse_time(&summary["restorable_until"]) > jiff::Timestamp::now() + Duration::from_secs(6 * 86_400),
        "{summary}"
    );
}

#[test]
fn back_up_the_writes_before_a_round_in_which_a_scan_becomes_due_or_a_gap_appears() {
    let fixture = Fixture::start();
    (0..3).for_each(|index| _ = fixture.run_process(3, index, ""));
    fixture.put_keys("second");
    mark_time();
    fixture.run_process(3, 0, "");
    std::thread::sleep(Duration::from_secs(1));
    (1..3).for_each(|index| _ = fixture.run_process(3, index, " --scan-interval 1s"));
    assert!(fixture.get_path("00000002").exists());
    fixture.check_restore();

    fixture.put_keys("third");
    assert_eq!(fixture.run_process(3, 0, "")["is_complete"], true);
    for hold in get_array(&run_line(&fixture.cluster, "admin holds list").expect_json()["holds"]) {
        run_line(&fixture.cluster, &format!("admin holds release {} --accept-data-loss", hold["hold_id"]))
            .expect_success();
    }
    fixture.run_process(3, 1, "");
    assert_eq!(fixture.run_process(3, 2, "")["is_complete"], true);
    fixture.check_restore();
}

#[test]
fn stall_the_hold_while_one_of_two_followers_is_down() {
    for running_index in 0..2 {
        let fixture = Fixture::start();
        (0..2).for_each(|index| _ = fixture.run_process(2, index, " --hold 20s"));
        let options =
            format!("--follow --scan-interval 1h --process-count 2 --process-index {running_index}");
        let _follower = spawn_backup(&fixture.cluster, fixture.directory.path(), &options);
        wait_until(|| {
            let holds = run_line(&fixture.cluster, "admin holds list").expect_success();
            if holds.contains("stalled") { Ok(()) } else { Err(holds) }
        });
    }
}

#[test]
fn continue_the_manifest_of_release_0_4_0_also_after_a_rollback() {
    let fixture = Fixture::start();
    let (copy_path, progress_path) =
        (fixture.get_path("00000001/manifest-0.json"), fixture.get_path("00000001/progress"));
    // That release writes only the copy, without a sequence number.
    let convert_generation = || {
        let manifest: Manifest = decode_document("copy", &fs::read(&copy_path).unwrap()).unwrap();
        fs::write(&copy_path, encode_document(&Manifest { sequence: 0, ..manifest })).unwrap();
        fs::remove_dir_all(&progress_path).unwrap();
    };
    let first = fixture.run_command("backup").expect_json();
    convert_generation();
    fixture.put_keys("second");
    assert_eq!(fixture.run_command("backup").expect_json()["start_time"], first["start_time"]);

    let latest_path =
        fs::read_dir(progress_path.join("0")).unwrap().map(|entry| entry.unwrap().path()).max().unwrap();
    let latest_bytes = fs::read(&latest_path).unwrap();
    fixture.put_keys("third");
    fixture.run_command("backup").expect_success();
    convert_generation();
    fs::create_dir_all(progress_path.join("0")).unwrap();
    fs::write(latest_path, latest_bytes).unwrap();
    fixture.check_restore();
    assert_eq!(fixture.run_command("backup").expect_json()["start_time"], first["start_time"]);
}

#[test]
fn delete_unfinished_writes_with_their_generation() {
    let fixture = Fixture::start();
    // Its result does not matter, so the hold may expire while it runs.
    fixture.run_command("backup --hold 2s");
    fs::create_dir_all(fixture.get_path("00000001/scan")).unwrap();
    fs::write(fixture.get_path("00000001/scan/0123#1"), "records").unwrap();
    fixture.run_command("backup --hold 1h").expect_success();
    wait_for_hold_count(&fixture.cluster, 1);
    fixture.run_command("backup").expect_success();
    assert!(!fixture.get_path("00000001").exists());
}

#[test]
fn complete_a_generation_that_started_under_a_clock_that_was_ahead() {
    let fixture = Fixture::start();
    fixture.run_process(2, 0, "");
    let future_time =
        json!(zonemeta_protocol::Timestamp(jiff::Timestamp::now().as_millisecond() as u64 + 86_400_000));
    let manifest_path = fs::read_dir(fixture.get_path("00000001/progress/0"))
        .unwrap()
        .map(|entry| entry.unwrap().path())
        .max();
    for (path, field) in
        [(fixture.get_path("00000001/plan.json"), "started_at"), (manifest_path.unwrap(), "catalog_time")]
    {
        let mut document: Value = decode_document(field, &fs::read(&path).unwrap()).unwrap();
        document[field] = future_time.clone();
        fs::write(path, encode_document(&document)).unwrap();
    }
    assert_eq!(fixture.run_command("backup").expect_json()["is_complete"], true);
    fixture.run_command("backup").expect_success();
    assert!(fixture.get_path("00000002").exists());
    fixture.check_restore();
}

#[test]
fn stall_the_hold_after_process_0_has_exited_beside_a_follower() {
    let fixture = Fixture::start();
    (0..2).for_each(|index| _ = fixture.run_process(2, index, " --hold 20s"));
    let wait_for_state = |state: &str| {
        wait_until(|| {
            let holds = run_line(&fixture.cluster, "admin holds list").expect_success();
            if holds.contains(state) { Ok(()) } else { Err(holds) }
        })
    };
    let options = "--follow --scan-interval 1h --process-count 2 --process-index 1";
    let _follower = spawn_backup(&fixture.cluster, fixture.directory.path(), options);
    wait_for_state("active");
    fixture.run_process(2, 0, " --scan-interval 1h");
    wait_for_state("stalled");
    assert!(!fixture.get_path("00000002").exists(), "the first hold has expired without a stall");
}

#[test]
fn complete_the_next_scan_in_a_round_whose_previous_generation_is_damaged() {
    // The other processes do not verify the files of shares from index 16 on.
    const DAMAGED_INDEX: usize = 16;
    const PROCESS_COUNT: usize = 18;
    let fixture = Fixture::start();
    run_line(&fixture.cluster, "bucket create videos --stripe-count 64").expect_success();
    let client = fixture.cluster.connect_http(0);
    (0..400).for_each(|number| _ = put_volume(&client, "videos", &format!("key-{number}"), number));
    (0..PROCESS_COUNT).for_each(|index| _ = fixture.run_process(PROCESS_COUNT, index, ""));
    let bytes = fs::read(fixture.get_path(&format!("00000001/manifest-{DAMAGED_INDEX}.json"))).unwrap();
    let manifest: Manifest = decode_document("the copy", &bytes).unwrap();
    fs::remove_file(fixture.get_path(&manifest.iter_files().next().unwrap().name)).unwrap();
    std::thread::sleep(Duration::from_secs(1));
    for index in 0..PROCESS_COUNT {
        fixture.run_process(
            PROCESS_COUNT,
            index,
            if index == DAMAGED_INDEX { " --scan-interval 1s" } else { "" },
        );
    }
    fixture.check_restore();
}

#[test]
fn restore_from_an_earlier_scan_after_the_shorter_hold_of_a_later_one_has_expired() {
    let fixture = Fixture::start();
    fixture.run_command("backup --hold 1h").expect_success();
    fixture.put_keys("second");
    let summary = fixture.run_command("backup --hold 10s").expect_json();
    wait_until(|| {
        let is_expired =
            jiff::Timestamp::now() > parse_time(&summary["restorable_until"]) + Duration::from_secs(1);
        is_expired.then_some(()).ok_or("it is restorable".to_owned())
    });
    fixture.check_restore();
}

#[test]
fn refuse_the_latest_time_after_one_share_has_lost_all_its_manifests() {
    let fixture = Fixture::start();
    for options in [" --hold 1h", " --hold 2h"] {
        (0..2).for_each(|index| _ = fixture.run_process(2, index, options));
    }
    fs::remove_dir_all(fixture.get_path("00000002/progress/1")).unwrap();
    fs::remove_file(fixture.get_path("00000002/manifest-1.json")).unwrap();
    fixture.run_command("restore --dry-run").expect_failure(4, "00000002/manifest-1.json");
    fixture.put_keys("second");
    mark_time();
    (0..2).for_each(|index| _ = fixture.run_process(2, index, ""));
    fixture.check_restore();
}
