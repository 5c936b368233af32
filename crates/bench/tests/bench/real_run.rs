//! Runs the binary against real nodes. It needs the `zonemeta` binary in the same target directory.

use std::net::TcpListener;
use std::path::Path;
use std::process::{Command, Output};

use serde_json::Value;
use zonemeta_checker::{Call, HistoryReader, HistoryWriter, ObjectCall, list_history_files};
use zonemeta_protocol::MonotonicTime;

use crate::edit_workload;

pub fn run_bench(directory: &Path, arguments: &[&str]) -> Output {
    Command::new(env!("CARGO_BIN_EXE_zonemeta-bench"))
        .current_dir(directory)
        .args(arguments)
        .output()
        .unwrap()
}

/// Adds a copy of a successful get that starts before any put.
pub fn inject_uncommitted_read(history_directory: &Path) {
    let mut reader = HistoryReader::open(&list_history_files(history_directory).unwrap()[0]).unwrap();
    let mut event = std::iter::from_fn(|| reader.read_block().unwrap())
        .flatten()
        .find(|event| matches!(event.call, Call::Object { call: ObjectCall::Get { result: Ok(_) }, .. }))
        .unwrap();
    (event.invoked_at, event.completed_at) = (MonotonicTime(0), MonotonicTime(1));
    let mut writer = HistoryWriter::create(history_directory, "injected").unwrap();
    writer.append_event(&event).unwrap();
    writer.finish().unwrap();
}

#[test]
fn run_workload_through_zone_loss_and_check_history() {
    let directory = tempfile::tempdir().unwrap();
    let workload = edit_workload(
        &[],
        "[feed]\nretention_s = 60\nconsumer_count = 2\n[backup]\nstart_s = 0\n[collector]\ninterval_s = 1\nmin_age_s = 0\n[lifecycle]\nobjects_per_node = 200\ndue_per_node = 20\n\
         [[faults]]\nat_s = 1\nzone = 0\naction = \"kill\"\n",
    );
    std::fs::write(directory.path().join("workload.toml"), workload).unwrap();
    // Without root the nodes share the machine's network namespace.
    let base_port = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().port().to_string();
    let flags = "run workload.toml --nodes 3 --ops-per-node 200 --duration-s 6 --output-dir out --base-port";
    let output =
        run_bench(directory.path(), &flags.split(' ').chain([base_port.as_str()]).collect::<Vec<_>>());
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&[output.stderr, output.stdout].concat()));

    let report: Value =
        serde_json::from_slice(&std::fs::read(directory.path().join("out/report.json")).unwrap()).unwrap();
    assert_eq!(report["violations"], serde_json::json!([]));
    assert_eq!(report["overridden"], serde_json::json!(["duration_s", "ops_per_node"]));
    assert_eq!((&report["server_cores"], &report["faults"][0]["action"]), (&3.into(), &"kill".into()));
    assert_eq!(report["windows"].as_array().unwrap().len(), 2);
    assert!(report["collector"]["acknowledged_count"].as_u64() > Some(0), "{}", report["collector"]);
    assert!(report["lifecycle"]["overdue_count"].as_u64() < Some(600), "{}", report["lifecycle"]);
    assert!(report["lifecycle"]["expired_count"].is_u64(), "{}", report["lifecycle"]);
    assert!(report["feed"]["change_count"].as_u64() > Some(0), "{}", report["feed"]);
    assert_eq!(report["backup"]["is_complete"], true);
    let sum_rows = |field: &str, operation: Option<&str>| -> u64 {
        let rows = report["seconds"].as_array().unwrap().iter();
        rows.filter(|row| operation.is_none_or(|name| row["operation"] == name))
            .map(|row| row[field].as_u64().unwrap())
            .sum()
    };
    let result_count: u64 =
        ["succeeded", "retry_later", "timed_out"].map(|field| sum_rows(field, None)).iter().sum();
    assert_eq!(result_count, sum_rows("offered", None));
    assert!((3300..3900).contains(&result_count) && sum_rows("succeeded", None) > 0);
    let probe_key_count = 3 * 16;
    assert_eq!(
        report["verification"]["read_back_key_count"],
        3000 + sum_rows("offered", Some("create")) + probe_key_count
    );
    assert!(std::fs::read_to_string(directory.path().join("out/timeline.svg")).unwrap().contains("zone 0"));

    assert!(run_bench(directory.path(), &["check", "out"]).status.success());
    inject_uncommitted_read(&directory.path().join("out/history"));
    let output = run_bench(directory.path(), &["check", "out"]);
    assert_eq!(output.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&output.stdout).contains("bucket="));
}

#[test]
fn send_checked_load_through_proxy_with_each_protocol() {
    let directory = tempfile::tempdir().unwrap();
    let workload = edit_workload(&[], "[[faults]]\nat_s = 1\nzone = 0\naction = \"kill\"\n");
    std::fs::write(directory.path().join("workload.toml"), workload).unwrap();
    for (name, protocol_flags) in
        [("native", ""), ("grpc", "--grpc --tls"), ("stream", "--grpc --stream-calls --tls")]
    {
        let base_port = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().port();
        let flags = format!(
            "run workload.toml --nodes 3 --ops-per-node 200 --duration-s 6 --proxies 1 {protocol_flags} \
             --output-dir {name} --base-port {base_port}"
        );
        let output = run_bench(directory.path(), &flags.split_whitespace().collect::<Vec<_>>());
        assert!(output.status.success(), "{output:?}");
        let report = std::fs::read(directory.path().join(name).join("report.json")).unwrap();
        let report: Value = serde_json::from_slice(&report).unwrap();
        assert_eq!((&report["violations"], &report["proxy_cores"]), (&serde_json::json!([]), &1.into()));
        assert!(report["proxy_cpu_us_per_op"].as_f64() > Some(0.0), "{report}");
    }
}

#[test]
fn continue_on_disks_of_earlier_run() {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("workload.toml"), edit_workload(&[], "")).unwrap();
    let run_with_seed = |seed: u64| {
        let flags = format!(
            "run workload.toml --nodes 3 --ops-per-node 200 --duration-s 5 --output-dir out --disk-dir disks \
             --sample-keys 2 --seed {seed}"
        );
        let output = run_bench(directory.path(), &flags.split_whitespace().collect::<Vec<_>>());
        (output.status.success(), String::from_utf8([output.stderr, output.stdout].concat()).unwrap())
    };
    let (is_successful, output) = run_with_seed(1);
    if !is_successful && std::env::var_os("ZONEMETA_REQUIRE_ENFORCEMENT").is_none() {
        return assert!(output.contains("cannot use the disk image"), "{output}");
    }
    let read_key_count = || {
        let report = std::fs::read(directory.path().join("out/report.json")).unwrap();
        serde_json::from_slice::<Value>(&report).unwrap()["verification"]["read_back_key_count"].as_u64()
    };
    let first_key_count = read_key_count();
    let (is_successful, output) = run_with_seed(1);
    assert!(is_successful && read_key_count() > first_key_count, "{output}");
    let (is_successful, output) = run_with_seed(2);
    assert!(!is_successful && output.contains("--disk-dir holds"), "{output}");
}
