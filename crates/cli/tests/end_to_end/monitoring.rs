//! The dashboard in a real browser, the metrics behind the alert rules, logs and completions.

use std::collections::BTreeSet;

use rustix::process::Signal;
use serde_json::{Value, json};
use zonemeta_http::proto::GetObjectRequest;
use zonemeta_http::proto::metadata_client::MetadataClient;

use crate::cluster::{DevCluster, get_shared_cluster};
use crate::grpc::connect_channel;
use crate::http::get_array;
use crate::process::*;

/// Returns the document after the dashboard's script has polled the node.
fn render_dashboard(cluster: &DevCluster, query: &str) -> String {
    let profile = tempfile::tempdir().unwrap();
    let mut command = build_command("timeout");
    command.args(["60", "chromium", "--headless", "--disable-gpu", "--no-first-run", "--no-proxy-server"]);
    command.args(["--disable-background-networking", "--disable-component-update", "--disable-sync"]);
    command.args(rustix::process::geteuid().is_root().then_some("--no-sandbox"));
    command.arg(format!("--user-data-dir={}", profile.path().display()));
    command.args(["--virtual-time-budget=1000", "--dump-dom"]);
    run_command(command.arg(format!("http://{}/?{query}", cluster.nodes[0].http_address))).stdout
}

fn wait_for_dashboard(cluster: &DevCluster, expected_texts: &[&str]) {
    wait_until(|| {
        let document = render_dashboard(cluster, "");
        if expected_texts.iter().all(|text| document.contains(text)) { Ok(()) } else { Err(document) }
    });
}

fn fetch_metrics(cluster: &DevCluster) -> String {
    fetch_node_metrics(cluster, 0)
}

fn fetch_node_metrics(cluster: &DevCluster, index: usize) -> String {
    let url = format!("http://{}/metrics", cluster.nodes[index].http_address);
    run_command(build_command("curl").args(["--silent", "--noproxy", "*", &url])).expect_success()
}

fn wait_for_metric(cluster: &DevCluster, name: &str, is_expected: impl Fn(f64) -> bool) {
    wait_until(|| {
        let metrics = fetch_metrics(cluster);
        let value = metrics.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')?.parse().ok());
        if value.is_some_and(&is_expected) { Ok(()) } else { Err(metrics) }
    });
}

#[test]
fn show_the_loss_of_one_zone_and_of_two() {
    let mut cluster = DevCluster::start(3);
    wait_for_dashboard(&cluster, &[">Healthy<", "Zone c", &cluster.nodes[2].address]);
    wait_for_metric(&cluster, "zonemeta_under_replicated_shards", |count| count == 0.0);
    cluster.kill_node(2);
    wait_for_dashboard(&cluster, &["Zone c is down", "49 shards are under-replicated", "0 of 1 nodes live"]);
    wait_for_metric(&cluster, "zonemeta_under_replicated_shards", |count| count > 0.0);
    wait_for_metric(&cluster, "zonemeta_leaderless_replicas", |count| count == 0.0);
    cluster.kill_node(1);
    wait_for_dashboard(
        &cluster,
        &[
            "The controller does not answer",
            "49 of 49 shards have no leader",
            "2 of 3 nodes are down",
            "shaded: no data",
        ],
    );
    wait_for_metric(&cluster, "zonemeta_leaders", |count| count == 0.0);
    let get_status = |path| cluster.connect_http(0).send_request("GET", path, &[], b"").unwrap().status;
    assert_eq!(["/health", "/health/live"].map(get_status), [503, 200]);
    wait_for_metric(&cluster, "zonemeta_leaderless_replicas", |count| count == 49.0);
}

#[test]
fn count_shards_whose_leader_has_lost_its_quorum() {
    let mut cluster = DevCluster::start(6);
    // The controller keeps its voters on nodes 1 to 3.
    [4, 5].into_iter().for_each(|index| cluster.kill_node(index));
    let client = cluster.connect_http(0);
    let status = client.call_operation("get_status", json!({})).expect_success();
    let is_lost = |shard: &&Value| [5, 6].iter().all(|id| get_array(&shard["voters"]).contains(&json!(id)));
    let lost_count = get_array(&status["shards"]).iter().filter(is_lost).count();
    assert!(lost_count > 0);
    wait_until(|| {
        let placement = client.call_operation("get_placement", json!({})).check_success()?;
        let is_expected =
            placement["is_awaiting_reports"] == false && placement["unreported_count"] == lost_count;
        if is_expected { Ok(()) } else { Err(placement.to_string()) }
    });
    wait_for_dashboard(&cluster, &[&format!("{lost_count} of 97 shards have no leader")]);
}

#[test]
fn expose_shards_that_have_no_running_voter() {
    let mut cluster = DevCluster::start(6);
    // The controller keeps its voters on nodes 1 to 3.
    [3, 4, 5].into_iter().for_each(|index| cluster.kill_node(index));
    wait_until(|| {
        let status = cluster.connect_http(0).call_operation("get_status", json!({})).check_success()?;
        let lost_count =
            get_array(&status["shards"]).iter().filter(|shard| shard["leader"].is_null()).count();
        let metrics = [0, 1, 2].map(|index| fetch_node_metrics(&cluster, index)).concat();
        let is_expected =
            lost_count > 0 && metrics.contains(&format!("\nzonemeta_unreported_shards {lost_count}\n"));
        if is_expected { Ok(()) } else { Err(format!("{lost_count} shards have no leader: {metrics}")) }
    });
    wait_for_metric(&cluster, "zonemeta_controller_silent", |value| value == 0.0);
    [1, 2].into_iter().for_each(|index| cluster.kill_node(index));
    wait_for_metric(&cluster, "zonemeta_controller_silent", |value| value == 1.0);
    wait_for_metric(&cluster, "zonemeta_unreported_shards", |count| count == 0.0);
}

#[test]
fn filter_dashboard_by_mode_and_by_node_id() {
    let cluster = DevCluster::start(3);
    cluster.run_cli(&["admin", "drain", "2", "--timeout", "60s"]).expect_success();
    for (filter, index) in [("drained", 1), ("1", 0)] {
        wait_until(|| {
            let document = render_dashboard(&cluster, &format!("filter={filter}"));
            let has_row = document.contains(&format!(">{}</td>", cluster.nodes[index].address));
            if has_row && document.contains("1 of 1 shown") { Ok(()) } else { Err(document) }
        });
    }
}

#[test]
fn report_traffic_in_the_placement_status_and_the_metrics() {
    let cluster = get_shared_cluster();
    let client = cluster.connect_http(0);
    let bucket = client.create_bucket();
    let delete_keys = || {
        for number in 0..50 {
            client.call_operation("delete_object", json!({"bucket": bucket, "key": number.to_string()}));
        }
    };
    wait_until(|| {
        delete_keys();
        let traffic = client.call_operation("get_placement", json!({})).check_success()?["traffic"].take();
        let has_writes = traffic["write_rate"].as_u64() > Some(0) && traffic["write_p99_us"].is_u64();
        if has_writes { Ok(()) } else { Err(traffic.to_string()) }
    });
    wait_for_metric(&cluster, "zonemeta_write_seconds_count", |count| {
        // A node that has started late gets its leaders only after some seconds.
        delete_keys();
        count > 0.0
    });
}

#[tokio::test]
async fn count_http_and_grpc_answers_of_retry_later() {
    let mut cluster = DevCluster::start(3);
    [1, 2].into_iter().for_each(|index| cluster.kill_node(index));
    let client = cluster.connect_http(0);
    wait_until(|| match client.send_request("GET", "/health", &[], b"").unwrap().status {
        503 => Ok(()),
        status => Err(format!("GET /health returned {status}")),
    });
    client.post_bytes("get_object", b"{}").expect_error(400, "invalid_argument");
    let body = br#"{"bucket": "photos", "key": "k", "timeout_ms": 100}"#;
    client.post_bytes("get_object", body).expect_error(503, "retry_later");
    let request = GetObjectRequest {
        include_delete_marker: None,
        bucket: "photos".into(),
        key: "k".into(),
        version: None,
        timeout_ms: Some(100),
    };
    let result = MetadataClient::new(connect_channel(&cluster).await).get_object(request).await;
    assert_eq!(result.unwrap_err().code(), tonic::Code::Unavailable);
    let metrics = fetch_metrics(&cluster);
    assert!(metrics.contains("\nzonemeta_http_rejections_total 2\n"), "{metrics}");
}

#[test]
fn expose_every_metric_of_the_alert_rules() {
    let words =
        include_str!("../../../../deploy/alerts.yml").split(|c: char| !c.is_alphanumeric() && c != '_');
    let mut names: BTreeSet<_> = words.filter(|word| word.starts_with("zonemeta_")).collect();
    // The test of TLS covers this one.
    assert!(names.remove("zonemeta_certificate_expiry_timestamp_seconds"));
    let cluster = get_shared_cluster();
    wait_until(|| {
        let metrics = fetch_metrics(&cluster);
        let missing = names.iter().find(|name| !metrics.lines().any(|line| line.starts_with(**name)));
        missing.map_or(Ok(()), |name| Err(format!("{name} is missing from {metrics}")))
    });
}

#[test]
fn end_each_histogram_with_one_infinite_bucket() {
    let metrics = fetch_metrics(&get_shared_cluster());
    let bounds = metrics.lines().filter_map(|line| line.strip_prefix("zonemeta_write_seconds_bucket{le=\""));
    let bounds = Vec::from_iter(bounds.map(|rest| rest.split('"').next().unwrap()));
    assert_eq!(bounds[bounds.len() - 2..], ["4.194304", "+Inf"]);
}

#[test]
fn show_a_hot_key_as_text_while_a_node_is_down() {
    let mut cluster = DevCluster::start(3);
    let (client, key) = (cluster.connect_http(0), "<img src=x>\u{1b}[2J\n\u{202e}");
    let bucket = client.create_bucket();
    cluster.kill_node(2);
    let read_key = || (0..20).for_each(|_| _ = client.get_object(&bucket, key));
    let wait_for_text = |render_text: &dyn Fn() -> String, expected_texts: [&str; 3]| {
        wait_until(|| {
            read_key();
            let text = render_text();
            if expected_texts.iter().all(|expected| text.contains(expected)) { Ok(()) } else { Err(text) }
        })
    };
    let run_top = || cluster.run_cli(&["admin", "top"]).stdout;
    wait_for_text(&run_top, [&bucket, r#""<img src=x>\u{1b}[2J\n\u{202e}""#, "are not counted: 3"]);
    let escaped_key = r">&lt;img src=x&gt;\u{1b}[2J\u{a}\u{202e}</td>";
    wait_for_text(&|| render_dashboard(&cluster, ""), [&bucket, escaped_key, "without 1 nodes"]);
}

#[test]
fn log_a_slow_write_at_its_front_end_and_at_its_leader() {
    let cluster = DevCluster::start(3);
    let client = cluster.connect_http(0);
    let bucket = client.create_bucket();
    let signal_followers = |signal| cluster.nodes[1..].iter().for_each(|node| send_signal(node.pid, signal));
    let bucket_field = format!("bucket=\"{bucket}\"");
    wait_until(|| {
        let requests =
            Vec::from_iter((0..32).map(|index| json!({ "bucket": bucket, "key": index.to_string() })));
        client.call_operation("batch_delete_objects", json!({ "requests": requests })).check_success()?;
        signal_followers(Signal::STOP);
        client.call_operation("batch_delete_objects", json!({ "requests": requests, "timeout_ms": 400 }));
        signal_followers(Signal::CONT);
        let log = cluster.read_node_log(0);
        let has_line = |parts: [&str; 4]| {
            log.lines()
                .any(|line| line.contains(&bucket_field) && parts.iter().all(|part| line.contains(part)))
        };
        let is_logged =
            has_line(["slow call", "address=127.0.0.1", "operation=\"delete_object\"", "cluster_ms="])
                && has_line(["slow request", "caller=\"node\"", "shard_id=", "quorum_ms="]);
        if is_logged { Ok(()) } else { Err(log) }
    });
}

#[test]
fn log_one_json_object_per_line() {
    let mut cluster = DevCluster::start(3);
    cluster.kill_node(0);
    let previous_length = cluster.read_node_log(0).len();
    cluster.nodes[0].command.extend(["--log-format".into(), "json".into()]);
    cluster.restart_node(0);
    let line = wait_until(|| {
        let log = cluster.read_node_log(0).split_off(previous_length);
        log.split_once('\n').map(|(line, _)| line.to_owned()).ok_or("no complete line".to_owned())
    });
    let event: Value = serde_json::from_str(&line).unwrap();
    assert_eq!(
        (&event["message"], &event["level"], &event["node_id"]),
        (&json!("starting"), &json!("INFO"), &json!("1"))
    );
}

#[test]
fn complete_subcommands_in_bash() {
    let script = r#". <("$0" completions bash); COMP_WORDS=(zonemeta admin deco); COMP_CWORD=2
        _zonemeta zonemeta deco admin; echo "${COMPREPLY[@]}""#;
    assert_eq!(
        run_command(build_command("bash").args(["-c", script, PROGRAM])).expect_success(),
        "decommission\n"
    );
}
