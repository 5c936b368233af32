use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity};
use zonemeta_testbed::Namespaces;

use crate::fixture::{Fixture, SILENCE_INTERVAL, read_response, send_command, wait_until};

#[test]
fn pin_nodes_to_distinct_cores() {
    let fixture = Fixture::start(3, "");
    let mut all_cores = fixture.testbed.get_generator_cores().to_vec();
    for (index, node) in fixture.testbed.get_nodes().iter().enumerate() {
        let pid = Pid::from_raw(fixture.query_node(index, "get_pid").parse().unwrap());
        let mask = sched_getaffinity(pid).unwrap();
        assert_eq!((0..CpuSet::MAX_CPU).filter(|&core| mask.is_set(core)).collect::<Vec<_>>(), node.cores);
        all_cores.extend(&node.cores);
    }
    let is_shared = BTreeSet::from_iter(&all_cores).len() < all_cores.len();
    assert_eq!(is_shared, sched_getaffinity(None).unwrap().count() < 4);
    assert_eq!(
        is_shared,
        fixture.testbed.get_unenforced().iter().any(|entry| entry.field == "cores_per_node")
    );
}

#[test]
fn limit_memory_including_page_cache() {
    let fixture = Fixture::start(3, "environment = { zone_rtt_ms = 0, memory_mib = 32 }");
    if !fixture.check_enforced("environment.memory_mib") {
        return;
    }
    fixture.run_command(0, "write file fdatasync 1048576 16");
    fixture.run_command(0, "allocate 24");
    assert_eq!(fixture.query_node(0, "get_size file"), "16777216");
    if let Some(disk) = fixture.testbed.get_statistics()[0].disk {
        assert!(disk.read_bytes >= 8 << 20, "the allocation must evict the file: {disk:?}");
    }
    assert_eq!(fixture.query_node(1, "allocate 64"), "");
    wait_until("the exit is detected", || !fixture.testbed.get_unexpected_exits().is_empty());
    let exit = &fixture.testbed.get_unexpected_exits()[0];
    assert_eq!((exit.node_id, exit.status.as_str()), (2, "signal: 9 (SIGKILL)"));
}

#[test]
fn pause_and_resume_node() {
    let fixture = Fixture::start(3, "faults = [{ at_s = 0, zone = 1, action = 'pause' }]");
    let pid = fixture.query_node(1, "get_pid");
    fixture.apply_faults();
    let stream = fixture.connect_node(1);
    send_command(&stream, "get_pid", SILENCE_INTERVAL).unwrap_err();
    fixture.testbed.restore_nodes().unwrap();
    assert_eq!(read_response(&stream, Duration::from_secs(60)).unwrap(), pid);
}

#[test]
fn accumulate_statistics_and_logs_over_restarts() {
    let fixture = Fixture::start(3, "faults = [{ at_s = 0, zone = 0, action = 'restart' }]");
    let first_pid = fixture.query_node(0, "get_pid");
    fixture.run_command(0, "spin 200");
    fixture.run_command(0, "allocate 40");
    fixture.apply_faults();
    fixture.run_command(0, "spin 200");
    let statistics = fixture.testbed.get_statistics();
    assert!(statistics[0].cpu_time_s >= 0.35 && statistics[0].peak_rss_bytes >= 39 << 20, "{statistics:?}");
    assert!(statistics[1].peak_rss_bytes < 20 << 20, "{statistics:?}");
    let log = std::fs::read_to_string(fixture.directory.path().join("node-1/node.log")).unwrap();
    assert_eq!(log, format!("{first_pid}\n{}\n", fixture.query_node(0, "get_pid")));
    assert!(fixture.testbed.get_unexpected_exits().is_empty());
}

#[test]
fn report_unexpected_exit() {
    let fixture = Fixture::start(3, "");
    fixture.query_node(2, "exit 7");
    wait_until("the exit is detected", || !fixture.testbed.get_statistics()[2].is_running);
    let exits = fixture.testbed.get_unexpected_exits();
    let exits: Vec<_> = exits.iter().map(|exit| (exit.node_id, exit.status.as_str())).collect();
    assert_eq!(exits, [(3, "exit status: 7")]);
}

#[test]
fn run_schedule_in_order_without_skipped_faults() {
    let workload = "faults = [
        { at_s = 0.3, zone = 0, action = 'pause', duration_s = 0.1 },
        { at_s = 0.1, zone = 0, action = 'kill', duration_s = 0.2 },
        { at_s = 0.1, zone = 1, action = 'wipe', duration_s = 0.1 },
        { at_s = 1000, zone = 2, action = 'kill' },
    ]";
    let fixture = Fixture::start(3, workload);
    let skipped_pid = fixture.query_node(1, "get_pid");
    let origin = Instant::now();
    fixture.testbed.skip_fault(2);
    fixture.testbed.start_faults(origin).unwrap();
    wait_until("4 transitions are complete", || fixture.testbed.get_fault_events().len() >= 4);
    fixture.testbed.restore_nodes().unwrap();
    let events = fixture.testbed.get_fault_events();
    let transitions: Vec<_> = events.iter().map(|event| (event.fault_index, event.is_revert)).collect();
    assert_eq!(transitions, [(1, false), (1, true), (0, false), (0, true)]);
    for (event, offset_ms) in events.iter().zip([100, 300, 300, 400]) {
        assert!(event.started_at >= origin + Duration::from_millis(offset_ms), "{event:?}");
    }
    assert_eq!(fixture.query_node(0, "get_tags"), "");
    assert_eq!(fixture.query_node(1, "get_pid"), skipped_pid);
}

#[test]
fn list_unenforced_settings_without_namespaces() {
    let workload = "
        environment = { zone_rtt_ms = 2, disk_mib_s = 8, disk_iops = 100 }
        faults = [
            { at_s = 0, zone = 0, nodes = [0], action = 'kill' },
            { at_s = 0, zone = 0, nodes = [1], action = 'pause' },
            { at_s = 0, zone = 1, action = 'partition' },
            { at_s = 0, zone = 2, action = 'wipe' },
        ]";
    let fixture = Fixture::start_in(Namespaces::default(), 6, workload);
    let fields = fixture.testbed.get_unenforced().iter().map(|entry| entry.field.as_str());
    assert_eq!(
        fields.filter(|&field| field != "cores_per_node").collect::<Vec<_>>().join(" "),
        "environment.disk_iops environment.disk_mib_s faults[0].action faults[2].action faults[3].action"
    );
    let second_fixture = Fixture::start_in(Namespaces::default(), 3, "");
    assert_ne!(second_fixture.query_node(0, "get_pid"), fixture.query_node(0, "get_pid"));

    fixture.run_command(2, "write file fsync 4096 1");
    fixture.testbed.apply_limits().unwrap();
    fixture.apply_faults();
    wait_until("the node exits", || !fixture.testbed.get_statistics()[0].is_running);
    fixture.testbed.restore_nodes().unwrap();
    assert_eq!(fixture.query_node(2, "get_size file"), "0");
}
