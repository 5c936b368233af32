use zonemeta_testbed::validate_faults;

use crate::fixture::Workload;

fn validate_workload(text: &str, node_count: usize) -> anyhow::Result<()> {
    let workload: Workload = toml::from_str(text)?;
    workload.environment.validate()?;
    validate_faults(&workload.faults, node_count)
}

fn assert_rejected(text: &str, node_count: usize, expected: &str) {
    let message = format!("{:#}", validate_workload(text, node_count).unwrap_err());
    assert!(message.contains(expected), "{text}: {message}");
}

#[test]
fn reject_invalid_fault_fields() {
    for (fields, expected) in [
        ("at_s = nan, zone = 0, action = 'kill'", "at_s=NaN must be from 0"),
        ("at_s = 1, zone = 3, action = 'kill'", "faults[0] is invalid: zone=3 must be from 0 to 2"),
        ("at_s = 1, zone = 0, action = 'kill', nodes = [2]", "nodes=2 must be from 0 to 1"),
        ("at_s = 1, zone = 0, action = 'kill', nodes = []", "at least one index"),
        ("at_s = 1, zone = 0, action = 'kill', one_way = true", "action=\"kill\" takes no one_way"),
        ("at_s = 1, zone = 0, action = 'restart', duration_s = 1", "takes no duration_s"),
        ("at_s = 1, zone = 0, action = 'slow_disk'", "requires fsync_delay_ms"),
        ("at_s = 1, zone = 0, action = 'packet_loss'", "requires loss_percent"),
        ("at_s = 1, zone = 0, action = 'packet_loss', loss_percent = 101", "must be from 1 to 100"),
        ("at_s = 1, zone = 0, action = 'partition', peer_zone = 0", "contains only targets"),
        ("at_s = 1, zone = 0, action = 'kill', delay = 1", "unknown field `delay`"),
    ] {
        assert_rejected(&format!("faults = [{{ {fields} }}]"), 6, expected);
    }
}

#[test]
fn reject_invalid_environment_and_node_count() {
    assert_rejected("environment = { zone_rtt_ms = -1 }", 3, "environment.zone_rtt_ms=-1");
    assert_rejected("environment = { zone_rtt_ms = 0, disk_mib_s = 0 }", 3, "environment.disk_mib_s=0");
    assert_rejected(
        "environment = { zone_rtt_ms = 0, packet_queue_length = 9 }",
        3,
        "requires a packet rate",
    );
    assert_rejected("", 4, "node_count=4 must be a multiple of 3");
}

#[test]
fn reject_only_faults_that_overlap_on_one_node() {
    let create_workload = |at_s: f64, node: usize| {
        format!(
            "faults = [{{ at_s = 0.1, zone = 1, nodes = [1], action = 'pause', duration_s = 0.2 }},
                       {{ at_s = {at_s}, zone = 1, nodes = [{node}], action = 'restart' }}]"
        )
    };
    assert_rejected(&create_workload(0.2, 1), 6, "faults[0] and faults[1] overlap on node 1 of zone 1");
    validate_workload(&create_workload(0.2, 0), 6).unwrap();
    validate_workload(&create_workload(0.3, 1), 6).unwrap();
}
