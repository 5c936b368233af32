//! Tests of the benchmark, in one binary so that they link once.

mod capacity;
mod load_processes;
mod probe_keys;
mod random_faults;
mod real_run;
mod schedule;
mod validation;
mod windows;

use std::path::PathBuf;

use zonemeta_bench::workload::Workload;

const BASE_WORKLOAD: &str = r#"
seed = 7
duration_s = 10
ops_per_node = 5000
objects_per_node = 1000

[clients]
count_per_node = 2
timeout_ms = 500
max_attempts = 4
retry = "backoff"

[environment]
zone_rtt_ms = 2

[[groups]]
name = "photos"
weight = 3
preload_weight = 1
bucket_count = 4
bucket_skew = 1
key_template = "{user:10:1}/{date:100}/{hex:20}.jpg"
mix = { create = 2, expire = 1, get = 6, list = 1 }
popularity = { kind = "latest", exponent = 1 }
record = { location_count = [1, 3], metadata_bytes = [0, 40] }
list = { prefix_depth = 1, delimiter = true, page_size = 5, max_pages = 2 }

[[groups]]
name = "videos"
weight = 1
preload_weight = 2
bucket_count = 2
bucket_skew = 0
part_count = 4
key_template = "{hex:8}/{seq}/{part}"
mix = { overwrite = 1, conditional_put = 1, delete = 1, get_missing = 1 }
popularity = { kind = "hot_set", keys_per_node = 0.5, probability = 0.5 }
record = { location_count = [2, 2], metadata_bytes = [8, 8] }
"#;

/// Returns [`BASE_WORKLOAD`] with each `(old, new)` replaced once and `suffix` appended.
fn edit_workload(replacements: &[(&str, &str)], suffix: &str) -> String {
    let replace_once = |text: String, (old, new): &(&str, &str)| {
        assert!(text.contains(old), "the workload lacks {old:?}");
        text.replacen(old, new, 1)
    };
    replacements.iter().fold(BASE_WORKLOAD.to_owned(), replace_once) + suffix
}

fn parse_workload(text: &str, node_count: usize) -> anyhow::Result<Workload> {
    let workload: Workload = toml::from_str(text)?;
    workload.validate(node_count)?;
    Ok(workload)
}

fn get_workloads_directory() -> PathBuf {
    PathBuf::from(env!("CARGO_MANIFEST_DIR")).join("../../workloads")
}
