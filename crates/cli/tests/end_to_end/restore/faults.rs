//! Takes a backup while nodes and its own processes are killed, and compares restores with what the writers recorded.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use jiff::{SignedDuration, Timestamp};
use rand::seq::IndexedRandom;

use super::*;

const WRITER_COUNT: u64 = 8;
const KEYS_PER_WRITER: u64 = 150;
const FAULT_COUNT: usize = 6;
const RESTORE_COUNT: i32 = 10;
/// `committed_at` has milliseconds, and a leader's clock can be 5 ms from the median.
const CLOCK_TOLERANCE: SignedDuration = SignedDuration::from_millis(20);

/// By version: the volume of its put, or `None` for a delete marker.
type KeyState = BTreeMap<u64, Option<u64>>;

#[derive(Default)]
struct KeyRecord {
    /// The start and the end of each write, and the state after it.
    writes: Vec<(Timestamp, Timestamp, KeyState)>,
    /// By version.
    last_volumes: BTreeMap<u64, u64>,
}

/// Only this writer changes its keys, and every write succeeds in the end.
fn write_keys(
    client: &HttpClient,
    writer_index: u64,
    is_stopped: &AtomicBool,
) -> BTreeMap<(String, String), KeyRecord> {
    let (bucket, mut records) =
        (["photos", "history"][writer_index as usize % 2], BTreeMap::<_, KeyRecord>::new());
    for volume_id in (writer_index << 32..).take_while(|_| !is_stopped.load(Ordering::Relaxed)) {
        let key = format!("{}-{writer_index}", rand::random_range(0..KEYS_PER_WRITER));
        let record = records.entry((bucket.to_owned(), key.clone())).or_default();
        let mut state = record.writes.last().map(|write| write.2.clone()).unwrap_or_default();
        let (selected, started_at) =
            (Vec::from_iter(state.clone()).choose(&mut rand::rng()).copied(), Timestamp::now());
        match (rand::random_range(0..10), selected) {
            (0..2, Some((version, Some(_)))) => {
                let stored = client
                    .call_on_key("get_object", bucket, &key, json!({"version": version}))
                    .expect_success();
                let fields = json!({"version": version, "if_revision": stored["revision"], "locations": build_locations(volume_id)});
                client.call_on_key("relocate_object", bucket, &key, fields).expect_success();
                record.last_volumes.insert(version, volume_id);
            }
            (2..5, Some((version, _))) => {
                client.delete_object(bucket, &key, json!({"version": version})).expect_success();
                state.remove(&version);
            }
            (5, _) => {
                let version = client.delete_object(bucket, &key, json!({})).expect_version();
                if bucket == "history" { _ = state.insert(version, None) } else { state.clear() }
            }
            _ => {
                let version = put_volume(client, bucket, &key, volume_id);
                state.retain(|_, _| bucket == "history");
                state.insert(version, Some(volume_id));
                record.last_volumes.insert(version, volume_id);
            }
        }
        record.writes.push((started_at, Timestamp::now(), state));
        std::thread::sleep(Duration::from_millis(5));
    }
    records
}

/// Returns the volumes that it has acknowledged.
fn collect_garbage(client: &HttpClient, is_stopped: &AtomicBool) -> BTreeSet<u64> {
    let mut volume_ids = BTreeSet::new();
    for bucket in ["photos", "history"].iter().cycle().take_while(|_| !is_stopped.load(Ordering::Relaxed)) {
        let page = client
            .call_operation("list_garbage", json!({"bucket": bucket, "min_age_ms": 0}))
            .expect_success();
        let entries = get_array(&page["entries"]);
        volume_ids.extend(entries.iter().map(|entry| entry["locations"][0]["volume_id"].as_u64().unwrap()));
        let garbage_ids = Vec::from_iter(entries.iter().map(|entry| &entry["garbage_id"]));
        client
            .call_operation("acknowledge_garbage", json!({"bucket": bucket, "garbage_ids": garbage_ids}))
            .expect_success();
        std::thread::sleep(Duration::from_millis(100));
    }
    volume_ids
}

impl KeyRecord {
    fn may_have_state(&self, state: &KeyState, time: Timestamp) -> bool {
        let finished_count = self.writes.partition_point(|write| write.1 + CLOCK_TOLERANCE < time);
        let started_count = self.writes.partition_point(|write| write.0 - CLOCK_TOLERANCE <= time);
        (finished_count..=started_count).any(|count| {
            count.checked_sub(1).map_or(state.is_empty(), |index| self.writes[index].2 == *state)
        })
    }
}

#[test]
fn restore_ten_random_times_of_a_backup_that_was_taken_under_faults() {
    let (mut source, directory) = (DevCluster::start(3), tempfile::tempdir().unwrap());
    run_line(&source, "bucket create photos --stripe-count 4").expect_success();
    run_line(&source, "bucket create history --stripe-count 4 --versioning").expect_success();
    let (is_stopped, location) = (&AtomicBool::new(false), directory.path());
    let spawn_process = |cluster: &DevCluster, index: usize| {
        spawn_backup(
            cluster,
            location,
            &format!("--follow --scan-interval 5s --process-count 2 --process-index {index}"),
        )
    };
    let (records, collected, start_time, end_time) = std::thread::scope(|scope| {
        // A failure must also stop the threads.
        let guard = StopGuard(is_stopped);
        let writers = Vec::from_iter((0..WRITER_COUNT).map(|index| {
            let client = source.connect_http(0);
            scope.spawn(move || write_keys(&client, index, is_stopped))
        }));
        let client = source.connect_http(0);
        let collector = scope.spawn(move || collect_garbage(&client, is_stopped));
        std::thread::sleep(Duration::from_secs(2));
        let mut processes = [0, 1].map(|index| spawn_process(&source, index));
        for delay_ms in [30, 60, 100] {
            std::thread::sleep(Duration::from_millis(delay_ms));
            processes[0].0.kill().unwrap();
            processes[0] = spawn_process(&source, 0);
        }
        let start_time = parse_time(&wait_for_backup(&source, location, Timestamp::now())["end_time"]);
        for fault_index in 0..FAULT_COUNT {
            // Each node is a zone. The clients' node stays up.
            let node_index = 1 + fault_index % 2;
            run_line(
                &source,
                &format!("admin split {} {fault_index}", ["photos", "history"][fault_index % 2]),
            );
            source.kill_node(node_index);
            processes[fault_index % 2].0.kill().unwrap();
            std::thread::sleep(Duration::from_millis(rand::random_range(500..2000)));
            processes[fault_index % 2] = spawn_process(&source, fault_index % 2);
            if fault_index % 3 == 2 {
                std::fs::remove_dir_all(&source.nodes[node_index].data_dir).unwrap();
            }
            source.restart_node(node_index);
            source.wait_until_replicated();
        }
        drop(guard);
        let records = BTreeMap::from_iter(writers.into_iter().flat_map(|writer| writer.join().unwrap()));
        let end_time = mark_time();
        wait_for_backup(&source, location, end_time);
        (records, collector.join().unwrap(), start_time, end_time)
    });
    drop(source);
    assert!(!collected.is_empty() && location.join("00000002").exists());

    let step = end_time.duration_since(start_time) / RESTORE_COUNT;
    for index in 0..RESTORE_COUNT {
        let (target, as_of) =
            (DevCluster::start(3), start_time + step * index + step.mul_f64(rand::random()));
        run_line(
            &target,
            &format!("restore {} --as-of {as_of} --without-source-inventory", location.display()),
        )
        .expect_success();
        let mut states = BTreeMap::<_, KeyState>::new();
        for ((bucket, key, version), entry) in read_contents(&target) {
            let (key, volume_id) = ((bucket, key), entry["locations"][0]["volume_id"].as_u64());
            assert_eq!(volume_id, records[&key].last_volumes.get(&version).copied(), "{entry} as of {as_of}");
            assert!(
                volume_id.is_none_or(|volume_id| !collected.contains(&volume_id)),
                "{entry} was collected"
            );
            let origin = entry["metadata"]["origin"].as_str().map(|text| text.parse().unwrap());
            states.entry(key).or_default().insert(version, origin);
        }
        for (key, record) in &records {
            let state = states.remove(key).unwrap_or_default();
            assert!(
                record.may_have_state(&state, as_of),
                "{key:?} is {state:?} as of {as_of}; its writes are {:?}",
                record.writes
            );
        }
    }
}

struct StopGuard<'a>(&'a AtomicBool);

impl Drop for StopGuard<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

#[test]
fn keep_following_while_the_cluster_has_no_room_for_another_hold() {
    let (cluster, directory) = (DevCluster::start(3), tempfile::tempdir().unwrap());
    run_line(&cluster, "bucket create photos --stripe-count 1").expect_success();
    run_line(&cluster, &format!("backup {} --hold 1h", directory.path().display())).expect_success();
    std::thread::scope(|scope| {
        for first_index in 1..=128 {
            let client = cluster.connect_http(0);
            scope.spawn(move || {
                for index in (first_index..zonemeta_protocol::MAX_HOLD_COUNT).step_by(128) {
                    let request =
                        json!({"name": format!("hold-{index}"), "duration_s": 3600, "buckets": ["photos"]});
                    wait_until(|| {
                        client.call_operation("create_garbage_hold", request.clone()).check_success()
                    });
                }
            });
        }
    });
    let mut backup = spawn_backup(&cluster, directory.path(), "--follow --scan-interval 1s");
    (0..2).for_each(|_| _ = wait_for_backup(&cluster, directory.path(), mark_time()));
    assert!(!directory.path().join("00000002").exists());
    assert!(backup.stop_with_signal(rustix::process::Signal::TERM).success());
}
