use clap::Parser;
use zonemeta_bench::arguments::{Command, RunPlan};
use zonemeta_bench::workload::Workload;

use crate::{edit_workload, get_workloads_directory, parse_workload};

#[track_caller]
fn assert_rejected(text: &str, node_count: usize, expected: &str) {
    let message = format!("{:#}", parse_workload(text, node_count).expect_err(expected));
    assert!(message.contains(expected), "the error is {message:?}; expected it to contain {expected:?}");
}

fn build_plan(workload: &str, flags: &[&str]) -> anyhow::Result<RunPlan> {
    let path = get_workloads_directory().join(workload);
    let arguments = ["zonemeta-bench", "run", path.to_str().unwrap(), "--output-dir", "unused"];
    let Command::Run(run) = Command::try_parse_from(arguments.iter().chain(flags))? else { unreachable!() };
    run.build_plan()
}

#[test]
fn accept_every_included_workload() {
    let mut paths: Vec<_> =
        get_workloads_directory().read_dir().unwrap().map(|entry| entry.unwrap().path()).collect();
    paths.retain(|path| path.extension().is_some_and(|extension| extension == "toml"));
    assert!(paths.len() >= 5);
    for path in paths {
        let workload = Workload::read_file(&path).unwrap();
        let needs_several_nodes_per_zone =
            workload.faults.iter().flat_map(|fault| fault.nodes.iter().flatten()).any(|&index| index > 0);
        for node_count in [3, 9, 252].into_iter().skip(needs_several_nodes_per_zone.into()) {
            workload.validate(node_count).unwrap();
        }
    }
}

#[test]
fn name_field_and_value_in_errors() {
    for (old, new, expected) in [
        ("seed = 7", "seed = 7\nspeed = 1", "unknown field `speed`"),
        ("duration_s = 10", "duration_s = nan", "duration_s is NaN"),
        ("ops_per_node = 5000", "ops_per_node = -1", "ops_per_node is -1.0"),
        ("max_attempts = 4", "max_attempts = 0", "clients.max_attempts is 0; expected 1 to 100"),
        ("\"backoff\"", "\"never\"", "unknown variant `never`"),
        ("zone_rtt_ms = 2", "zone_rtt_ms = -2", "zone_rtt_ms"),
        ("\"videos\"", "\"photos\"", "groups[1]: name \"photos\" is not unique"),
        ("\"videos\"", "\"Videos\"", "groups[1]: name gives an invalid bucket name"),
        ("bucket_count = 4", "bucket_count = 0", "groups[0]: bucket_count is 0"),
        ("{hex:20}", "{hex:15}", "it has 15 random digits"),
        ("{hex:20}", "{hex:1000}", "the expanded length in bytes is 1032; expected 1 to 1024"),
        ("{hex:20}", "{hex:20", "has no matching"),
        ("{date:100}", "{date:0}", "K is 0.0"),
        ("{date:100}", "{time}", "placeholder \"time\" is invalid"),
        ("/{part}", "", "part_count is 4; expected a {part} placeholder"),
        ("get = 6", "fetch = 6", "unknown variant `fetch`"),
        ("get = 6", "get = -6", "mix.get is -6.0"),
        ("overwrite = 1", "list = 1", "groups[1]: mix includes list"),
        ("\"latest\"", "\"uniform\"", "unknown field `exponent`"),
        ("probability = 0.5", "probability = 2", "popularity.probability is 2.0"),
        ("[1, 3]", "[3, 1]", "record.location_count is [3, 1]"),
        ("[0, 40]", "[0, 2049]", "record.metadata_bytes is [0, 2049]"),
        ("page_size = 5", "page_size = 1001", "list.page_size is 1001; expected 1 to 1000"),
    ] {
        assert_rejected(&edit_workload(&[(old, new)], ""), 3, expected);
    }
}

#[test]
fn reject_invalid_phases_faults_and_node_counts() {
    let fault = "[[faults]]\nat_s = 1\nzone = 0\naction = \"kill\"\n";
    for (suffix, expected) in [
        ("[[phases]]\nstart_s = 2\nend_s = 1\nmultiplier = 2\n".to_owned(), "phases[0]: end_s is 1.0"),
        ("[[phases]]\nstart_s = 1\nend_s = 2\nmultiplier = 2\ngroup = \"x\"\n".to_owned(), "group is \"x\""),
        (fault.replace("at_s = 1", "at_s = 11"), "faults[0].at_s is 11.0"),
        ("[collector]\ninterval_s = 0\nmin_age_s = 1\n".to_owned(), "collector.interval_s is 0.0"),
        (fault.repeat(2), "overlap"),
    ] {
        assert_rejected(&edit_workload(&[], &suffix), 3, expected);
    }
    assert_rejected(&edit_workload(&[], ""), 4, "--nodes is 4");
}

#[test]
fn list_only_changed_fields_as_overridden() {
    let flags = ["--seed", "2", "--ops-per-node", "100", "--fault-zone", "2"];
    let plan = build_plan("zone-loss.toml", &flags).unwrap();
    assert_eq!(plan.overridden, ["ops_per_node", "faults[0].zone"]);
    assert_eq!((plan.workload.ops_per_node, plan.workload.faults[0].zone), (100.0, 2));
    assert!(build_plan("zone-loss.toml", &["--fault-zone", "0"]).unwrap().overridden.is_empty());
    assert!(build_plan("zone-loss.toml", &["--fault-zone", "3"]).is_err());
    assert!(build_plan("peak.toml", &["--fault-zone", "1"]).is_err());
}

#[test]
fn keep_fault_zones_distinct_when_rotating() {
    let plan = build_plan("retry-storm.toml", &["--fault-zone", "2"]).unwrap();
    assert_eq!(plan.workload.faults.iter().map(|fault| fault.zone).collect::<Vec<_>>(), [2, 1, 0]);
}
