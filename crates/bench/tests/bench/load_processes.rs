//! Runs several `load` processes against real nodes, and merges their results.

use std::net::TcpListener;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use serde_json::{Value, json};

use crate::edit_workload;
use crate::real_run::{inject_uncommitted_read, run_bench};

struct NodeProcess(Child);

impl Drop for NodeProcess {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// Returns the nodes and the first one's address. Their random loopback addresses avoid port conflicts.
fn start_nodes(directory: &Path) -> (Vec<NodeProcess>, String) {
    let subnet = format!("127.{}.{}", rand::random_range(128..=250), rand::random::<u8>());
    let listeners = [(); 2].map(|()| TcpListener::bind(format!("{subnet}.1:0")).unwrap());
    let [port, http_port] = listeners.map(|listener| listener.local_addr().unwrap().port());
    let members: String = (1..=3)
        .map(|id| format!("[[nodes]]\nid = {id}\nzone = \"z{id}\"\naddress = \"{subnet}.{id}:{port}\"\n"))
        .collect();
    let program = &Path::new(env!("CARGO_BIN_EXE_zonemeta-bench")).with_file_name("zonemeta");
    let start_node = |id| {
        let path = directory.join(format!("node-{id}.toml"));
        let fields = format!(
            "id = {id}\nworker_count = 1\ndata_directory = \"data-{id}\"\nhttp_address = \"{subnet}.{id}:{http_port}\"\n"
        );
        std::fs::write(&path, fields + &members).unwrap();
        NodeProcess(
            Command::new(program).args(["node", "--config"]).arg(path).stderr(Stdio::null()).spawn().unwrap(),
        )
    };
    let (nodes, inventory) = ((1..=3).map(start_node).collect(), directory.join("inventory.toml"));
    std::fs::write(&inventory, format!("cluster_id = \"1\"\nawaits_bootstrap = true\nepoch = 0\n{members}"))
        .unwrap();
    assert!(
        Command::new(program)
            .args(["admin", "bootstrap", "--inventory"])
            .arg(inventory)
            .status()
            .unwrap()
            .success()
    );
    (nodes, format!("{subnet}.1:{port}"))
}

fn run_load_processes(directory: &Path, endpoint: &str) {
    let run_process = |index| {
        let command = format!(
            "load workload.toml --nodes 3 --ops-per-node 200 --duration-s 3 --endpoint {endpoint} --output-dir {index} \
             --process-count 3 --process-index {index} --sample-keys {}",
            1 + index
        );
        let output = run_bench(directory, &command.split(' ').collect::<Vec<_>>());
        let text =
            String::from_utf8_lossy(&output.stdout).into_owned() + &String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success(), "{text}");
    };
    std::thread::scope(|scope| {
        for index in 0..3 {
            scope.spawn(move || run_process(index));
        }
    });
}

#[test]
fn merge_the_results_of_three_load_processes() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    std::fs::write(directory.join("workload.toml"), edit_workload(&[], "")).unwrap();
    let (_nodes, endpoint) = start_nodes(directory);
    run_load_processes(directory, &endpoint);
    let command = format!(
        "load workload.toml --nodes 3 --endpoint {endpoint} --output-dir late --bucket-prefix late- --start-at 1"
    );
    let output = run_bench(directory, &command.split(' ').collect::<Vec<_>>());
    assert!(String::from_utf8_lossy(&output.stdout).contains("--start-at is 1"), "{output:?}");

    let merge_directories = |names: &[&str]| {
        let flags = ["merge", "--output-dir", "all", "--fault", "{ at_s = 1, zone = 0, action = \"kill\" }"];
        run_bench(directory, &[&flags, names].concat())
    };
    assert!(merge_directories(&["2", "0", "1"]).status.success());
    let [first, second, third, merged] = ["0", "1", "2", "all"].map(|name| {
        serde_json::from_slice::<Value>(&std::fs::read(directory.join(name).join("report.json")).unwrap())
            .unwrap()
    });
    for pointer in ["/totals/offered", "/totals/succeeded", "/verification/event_count"] {
        let get_count = |report: &Value| report.pointer(pointer).unwrap().as_u64().unwrap();
        assert_eq!(
            get_count(&merged),
            [&first, &second, &third].map(get_count).iter().sum::<u64>(),
            "{pointer}"
        );
    }
    assert!((1600..2000).contains(&merged["totals"]["offered"].as_u64().unwrap()));
    assert_eq!((&merged["client_count"], &merged["unprobed_shard_count"]), (&json!(6), &json!(0)));
    assert!(merged["probed_shard_count"].as_u64().unwrap() >= 48);
    let count_keys = |report: &Value| report["verification"]["read_back_key_count"].as_u64().unwrap();
    assert!(count_keys(&third) < count_keys(&first) / 2);
    assert!(directory.join("all/timeline.svg").exists());

    for (names, message) in [(&["0", "1"][..], "expected 3"), (&["0", "1", "1"], "process 1 is given twice")]
    {
        assert!(String::from_utf8_lossy(&merge_directories(names).stderr).contains(message));
    }
    inject_uncommitted_read(&directory.join("0/history"));
    assert_eq!(merge_directories(&["0", "1", "2"]).status.code(), Some(1));
}
