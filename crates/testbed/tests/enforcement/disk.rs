use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use crate::fixture::{Fixture, SILENCE_INTERVAL, send_command, wait_until};

/// The kernel's throttle allows a short burst, so tests require this fraction of the ideal time.
const MIN_TIME_FRACTION: f64 = 0.7;

/// The dirty data of the control node. It exceeds what periodic journal commits write.
const CONTROL_BYTES: u64 = 1 << 20;
/// Each device has its own flusher thread, so the control node's may run later.
const WRITEBACK_TIMEOUT: Duration = Duration::from_secs(3);

/// Runs `check` while a node of another testbed, which gets no fault, holds dirty data. Returns whether
/// `check` passed. It may fail only if the kernel wrote that data back, which shows machine-wide writeback.
fn check_with_control_node(check: impl FnOnce() -> Result<(), String>) -> bool {
    let (dirty_sender, dirty_receiver) = mpsc::channel();
    let (result_sender, result_receiver) = mpsc::channel();
    // Namespaces belong to a thread.
    let control_thread = thread::spawn(move || {
        let control = Fixture::start(3, "");
        let get_write_bytes = || control.testbed.get_statistics()[0].disk.map_or(0, |disk| disk.write_bytes);
        let flushed_bytes = get_write_bytes() + CONTROL_BYTES;
        control.run_command(0, &format!("write dirty none {CONTROL_BYTES} 1"));
        dirty_sender.send(()).unwrap();
        let Ok(Err(message)) = result_receiver.recv() else { return true };
        let deadline = Instant::now() + WRITEBACK_TIMEOUT;
        while get_write_bytes() < flushed_bytes {
            assert!(Instant::now() < deadline, "{message}, without writeback on the control node");
            thread::sleep(Duration::from_millis(10));
        }
        false
    });
    dirty_receiver.recv().unwrap();
    result_sender.send(check()).unwrap();
    control_thread.join().unwrap()
}

/// Cuts the power of all zones and asserts that synced data is kept. Fails if unsynced data is kept too.
fn check_power_loss() -> Result<(), String> {
    let faults = (0..3).map(|zone| format!("[[faults]]\nat_s = 0\nzone = {zone}\naction = 'kill'\n"));
    let fixture = Fixture::start(3, &faults.collect::<String>());
    if !fixture.check_enforced("faults[0].action") {
        return Ok(());
    }
    let run_on_all_nodes = |commands: &[&str]| {
        for command in commands {
            (0..3).for_each(|index| _ = fixture.run_command(index, command));
        }
    };
    run_on_all_nodes(&[
        "zero overwritten 16384",
        "write overwritten fdatasync 4096 1",
        "write extended fsync 4096 1",
        "write synced fdatasync 4096 4",
        "write overwritten none 4096 4",
        "write extended none 4096 4",
        "write new none 4096 4",
    ]);
    fixture.apply_faults();
    let events = fixture.testbed.get_fault_events();
    assert_eq!(events.iter().map(|event| event.started_at).collect::<Vec<_>>(), [events[0].started_at; 3]);
    fixture.testbed.restore_nodes().unwrap();
    let node_sizes = [0, 1, 2].map(|index| {
        let sizes = ["synced", "overwritten", "extended", "new"]
            .map(|name| fixture.query_node(index, &format!("get_size {name}")).parse::<usize>().unwrap());
        assert!(sizes[0] == 16384 && sizes[1] >= 4096 && sizes[2] >= 4096, "synced data is lost: {sizes:?}");
        sizes
    });
    if node_sizes != [[16384, 4096, 4096, 0]; 3] {
        return Err(format!("unsynced data is kept: {node_sizes:?}"));
    }
    Ok(())
}

#[test]
fn lose_only_unsynced_data_on_power_loss_of_all_zones() {
    // Memory reclaim in any cgroup of the machine can start writeback on all devices.
    assert!(
        (0..5).any(|_| check_with_control_node(check_power_loss)),
        "writeback occurred in all 5 attempts"
    );
}

#[test]
fn keep_every_acknowledged_sync_when_power_is_lost_under_load() {
    let fixture =
        Fixture::start(3, "faults = [{ at_s = 0.5, zone = 0, action = 'kill', duration_s = 0.05 }]");
    let write_until_failure = |writer_index: usize, stream| {
        let names = (0..).map(|index| format!("file-{writer_index}-{index}"));
        let is_acknowledged = |name: &String| {
            let command = format!("write {name} fdatasync 4096 1");
            send_command(&stream, &command, Duration::from_secs(5)).is_ok_and(|response| response == "ok")
        };
        names.take_while(is_acknowledged).collect::<Vec<_>>()
    };
    let names: Vec<_> = thread::scope(|scope| {
        let writers = [0, 1, 2, 3].map(|index| {
            let stream = fixture.connect_node(0);
            scope.spawn(move || write_until_failure(index, stream))
        });
        wait_until("a write has started", || fixture.query_node(0, "get_size file-0-1") != "0");
        fixture.testbed.start_faults(Instant::now()).unwrap();
        writers.into_iter().flat_map(|writer| writer.join().unwrap()).collect()
    });
    wait_until("the node restarts", || fixture.testbed.get_fault_events().len() == 2);
    assert!(!names.is_empty());
    for name in names {
        assert_eq!(fixture.query_node(0, &format!("get_size {name}")), "4096", "{name}");
    }
}

#[test]
fn keep_data_on_restart_and_erase_it_on_wipe() {
    let workload =
        "faults = [{ at_s = 0, zone = 0, action = 'restart' }, { at_s = 0, zone = 1, action = 'wipe' }]";
    let fixture = Fixture::start(3, workload);
    fixture.run_command(0, "write file none 4096 1");
    fixture.run_command(1, "write file fsync 4096 1");
    let previous_pid = fixture.query_node(0, "get_pid");
    fixture.apply_faults();
    assert_ne!(fixture.query_node(0, "get_pid"), previous_pid);
    assert_eq!(fixture.query_node(0, "get_size file"), "4096");
    fixture.testbed.restore_nodes().unwrap();
    assert_eq!(fixture.query_node(1, "get_size file"), "0");
    if let Some(disk) = fixture.testbed.get_statistics()[1].disk {
        assert!((4096..1 << 20).contains(&disk.write_bytes), "formatting must not count: {disk:?}");
    }
}

#[test]
fn limit_bandwidth_of_every_write_path_and_of_reads() {
    let fixture = &Fixture::start(6, "environment = { zone_rtt_ms = 0, disk_mib_s = 4 }");
    if !fixture.check_enforced("environment.disk_mib_s") {
        return;
    }
    fixture.run_command(3, "write file syncfs 1048576 8");
    fixture.run_command(3, "evict file");
    fixture.testbed.apply_limits().unwrap();
    let writes =
        ["fdatasync", "sync_file_range", "syncfs"].map(|method| format!("write file {method} 262144 32"));
    thread::scope(|scope| {
        for (index, command) in writes.iter().map(String::as_str).chain(["get_size file"]).enumerate() {
            scope.spawn(move || {
                let start = Instant::now();
                assert_eq!(fixture.query_node(index, command), if index < 3 { "ok" } else { "8388608" });
                let duration_s = start.elapsed().as_secs_f64();
                assert!(
                    duration_s > 2.0 * MIN_TIME_FRACTION,
                    "{command} transferred 8 MiB in {duration_s} s"
                );
            });
        }
    });
    let disks: Vec<_> = fixture.testbed.get_statistics().iter().map(|node| node.disk.unwrap()).collect();
    assert!(disks[0].write_bytes >= 8 << 20 && disks[0].flush_count >= 32, "{:?}", disks[0]);
    assert!(disks[3].read_bytes >= 8 << 20 && disks[3].read_count > 0, "{:?}", disks[3]);
    assert!(disks[4].write_bytes < 1 << 20, "{:?}", disks[4]);
}

#[test]
fn limit_operations_after_power_loss() {
    let workload = "environment = { zone_rtt_ms = 0, disk_iops = 100 }
                    faults = [{ at_s = 0, zone = 0, action = 'kill', duration_s = 0.05 }]";
    let fixture = Fixture::start(3, workload);
    if !fixture.check_enforced("environment.disk_iops") {
        return;
    }
    fixture.testbed.apply_limits().unwrap();
    fixture.testbed.start_faults(Instant::now()).unwrap();
    wait_until("the node restarts", || fixture.testbed.get_fault_events().len() == 2);
    let duration_s = fixture.run_command(0, "write file sync_file_range 4096 150");
    assert!(duration_s > 1.5 * MIN_TIME_FRACTION, "150 writes took {duration_s} s");
}

#[test]
fn delay_every_sync_also_after_exec() {
    let fixture =
        &Fixture::start(3, "faults = [{ at_s = 0, zone = 0, action = 'slow_disk', fsync_delay_ms = 200 }]");
    assert!(fixture.testbed.get_unenforced().iter().all(|entry| entry.field != "faults[0].action"));
    let pid = fixture.query_node(0, "get_pid");
    fixture.apply_faults();
    assert_eq!(fixture.query_node(0, "exec"), "");
    wait_until("the node has restarted itself", || {
        send_command(&fixture.connect_node(0), "get_pid", Duration::from_secs(1))
            .is_ok_and(|text| text == pid)
    });
    thread::scope(|scope| {
        for method in ["fsync", "fdatasync"] {
            scope.spawn(move || {
                let duration_s = fixture.run_command(0, &format!("write {method} {method} 4096 3"));
                assert!(duration_s >= 0.6, "3 calls of {method} took {duration_s} s");
            });
        }
    });
    assert_eq!(fixture.query_node(0, "get_size fsync"), "12288");
}

#[test]
fn delay_no_sync_outside_the_fault() {
    // The delay exceeds the timeout of a command.
    let fixture =
        Fixture::start(3, "faults = [{ at_s = 0, zone = 0, action = 'slow_disk', fsync_delay_ms = 1e6 }]");
    fixture.run_command(0, "write file fsync 4096 1");
    fixture.apply_faults();
    fixture.run_command(1, "write file fsync 4096 1");
    send_command(&fixture.connect_node(0), "write file fsync 4096 1", SILENCE_INTERVAL).unwrap_err();
    fixture.testbed.restore_nodes().unwrap();
    fixture.run_command(0, "write file fsync 4096 1");
}
