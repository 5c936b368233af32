//! Checks a parsed workload. Every error names the field, its value and the limit.

use std::collections::BTreeSet;
use std::fmt::Debug;

use anyhow::{Context, Result, ensure};
use zonemeta_protocol::limits::{MAX_KEY_BYTES, MAX_PAGE_ENTRIES, validate_bucket_name};

use super::key_template::KeyTemplate;
use super::{Group, OperationKind, Phase, Popularity, Workload, ZONE_COUNT};
use crate::dataset::MISSING_SUFFIX;

pub const MAX_NODE_COUNT: usize = 999;
pub const MAX_EXPONENT: f64 = 10.0;
const MAX_DURATION_S: f64 = 86_400.0;
const MAX_WEIGHT: f64 = 1e12;
const MAX_OPS_PER_NODE: f64 = 1e7;

/// Fails unless `value` is in `minimum..=maximum`. NaN is outside every range.
pub fn validate_bounds<T: PartialOrd + Debug>(field: &str, value: T, minimum: T, maximum: T) -> Result<()> {
    ensure!(
        value >= minimum && value <= maximum,
        "{field} is {value:?}; expected {minimum:?} to {maximum:?}"
    );
    Ok(())
}

fn validate_interval(field: &str, [low, high]: [u32; 2], minimum: u32, maximum: u32) -> Result<()> {
    ensure!(
        minimum <= low && low <= high && high <= maximum,
        "{field} is [{low}, {high}]; expected an ascending pair from {minimum} to {maximum}"
    );
    Ok(())
}

impl Workload {
    pub fn validate(&self, node_count: usize) -> Result<()> {
        ensure!(
            (1..=MAX_NODE_COUNT).contains(&node_count) && node_count.is_multiple_of(ZONE_COUNT),
            "--nodes is {node_count}; expected a multiple of {ZONE_COUNT} from 3 to {MAX_NODE_COUNT}"
        );
        validate_bounds("duration_s", self.duration_s, 0.001, MAX_DURATION_S)?;
        validate_bounds("ops_per_node", self.ops_per_node, 0.0, MAX_OPS_PER_NODE)?;
        validate_bounds("objects_per_node", self.objects_per_node, 0.0, 1e9)?;
        validate_bounds("clients.count_per_node", self.clients.count_per_node, 0.001, 1000.0)?;
        validate_bounds("clients.timeout_ms", self.clients.timeout_ms, 1, 60_000)?;
        validate_bounds("clients.max_attempts", self.clients.max_attempts, 1, 100)?;
        self.environment.validate()?;
        self.validate_groups(node_count)?;
        validate_bounds("the number of phases", self.phases.len(), 0, 1000)?;
        for (index, phase) in self.phases.iter().enumerate() {
            self.validate_phase(phase).with_context(|| format!("phases[{index}]"))?;
        }
        for (index, fault) in self.faults.iter().enumerate() {
            validate_bounds(&format!("faults[{index}].at_s"), fault.at_s, 0.0, self.duration_s)?;
        }
        self.cluster.map(|settings| settings.validate()).transpose().context("cluster")?;
        if let Some(collector) = self.collector {
            validate_bounds("collector.interval_s", collector.interval_s, 0.1, MAX_DURATION_S)?;
            validate_bounds("collector.min_age_s", collector.min_age_s, 0.0, MAX_DURATION_S)?;
        }
        if let Some(lifecycle) = self.lifecycle {
            validate_bounds("lifecycle.objects_per_node", lifecycle.objects_per_node, 1.0, 1e9)?;
            validate_bounds("lifecycle.due_per_node", lifecycle.due_per_node, 0.001, 1e9)?;
        }
        if let Some(feed) = self.feed {
            validate_bounds(
                "feed.retention_s",
                feed.retention_s,
                1,
                zonemeta_protocol::limits::MAX_CHANGE_RETENTION_S,
            )?;
            validate_bounds("feed.consumer_count", feed.consumer_count, 1, 1024)?;
        }
        if let Some(backup) = self.backup {
            validate_bounds("backup.start_s", backup.start_s, 0.0, self.duration_s - 1.0)?;
        }
        self.validate_resizes()?;
        if self.faults.is_empty() {
            // The testbed's limit on the node count does not apply to an existing cluster.
            return Ok(());
        }
        zonemeta_testbed::validate_faults(&self.faults, node_count)
    }

    fn validate_resizes(&self) -> Result<()> {
        ensure!(
            self.resizes.is_empty() || self.faults.is_empty(),
            "there are resizes and faults; expected only one kind"
        );
        let mut previous_s = 0.0;
        for (index, resize) in self.resizes.iter().enumerate() {
            validate_bounds(&format!("resizes[{index}].at_s"), resize.at_s, previous_s, self.duration_s)?;
            validate_bounds(&format!("resizes[{index}].scale"), resize.scale, 0.001, 100.0)?;
            previous_s = resize.at_s;
        }
        Ok(())
    }

    fn validate_groups(&self, node_count: usize) -> Result<()> {
        validate_bounds("the number of groups", self.groups.len(), 1, 64)?;
        let mut names = BTreeSet::new();
        for (index, group) in self.groups.iter().enumerate() {
            validate_group(group, node_count).with_context(|| format!("groups[{index}]"))?;
            ensure!(names.insert(&group.name), "groups[{index}]: name {:?} is not unique", group.name);
        }
        ensure!(
            self.groups.iter().any(|group| group.weight > 0.0),
            "every group's weight is 0; expected a positive weight"
        );
        ensure!(
            self.objects_per_node == 0.0 || self.groups.iter().any(|group| group.preload_weight > 0.0),
            "objects_per_node is {}, but every group's preload_weight is 0",
            self.objects_per_node
        );
        Ok(())
    }

    fn validate_phase(&self, phase: &Phase) -> Result<()> {
        validate_bounds("start_s", phase.start_s, 0.0, self.duration_s)?;
        validate_bounds("end_s", phase.end_s, phase.start_s, MAX_DURATION_S)?;
        validate_bounds("multiplier", phase.multiplier, 0.0, 1000.0)?;
        if let Some(name) = &phase.group {
            ensure!(
                self.groups.iter().any(|group| group.name == *name),
                "group is {name:?}; expected the name of a group"
            );
        }
        let get_rate = |group| self.ops_per_node * self.get_rate_multiplier(group, phase.start_s);
        let peak_rate = self.groups.iter().map(get_rate).fold(0.0, f64::max);
        validate_bounds("ops_per_node times the multipliers at start_s", peak_rate, 0.0, MAX_OPS_PER_NODE)
    }
}

fn validate_group(group: &Group, node_count: usize) -> Result<()> {
    validate_bounds("weight", group.weight, 0.0, MAX_WEIGHT)?;
    validate_bounds("preload_weight", group.preload_weight, 0.0, MAX_WEIGHT)?;
    validate_bounds("bucket_count", group.bucket_count, 1, 1_000_000)?;
    validate_bucket_name(&group.format_bucket_name(group.bucket_count - 1))
        .context("name gives an invalid bucket name")?;
    validate_bounds("bucket_skew", group.bucket_skew, 0.0, MAX_EXPONENT)?;
    validate_bounds("part_count", group.part_count.unwrap_or(1), 1, 100_000)?;
    validate_key_template(group, node_count).context("key_template")?;
    for (kind, &weight) in &group.mix {
        validate_bounds(&format!("mix.{kind}"), weight, 0.0, MAX_WEIGHT)?;
    }
    ensure!(
        group.weight == 0.0 || group.mix.values().any(|&weight| weight > 0.0),
        "mix has no positive weight; expected at least one"
    );
    validate_popularity(group.popularity)?;
    validate_interval("record.location_count", group.record.location_count, 1, 64)?;
    validate_interval("record.metadata_bytes", group.record.metadata_bytes, 0, 2048)?;
    let Some(list) = group.list else {
        ensure!(!group.has_operation(OperationKind::List), "mix includes list; expected a list field");
        return Ok(());
    };
    validate_bounds("list.page_size", list.page_size, 1, MAX_PAGE_ENTRIES)?;
    validate_bounds("list.max_pages", list.max_pages, 1, 1_000_000)
}

fn validate_key_template(group: &Group, node_count: usize) -> Result<()> {
    let template = KeyTemplate::parse(&group.key_template, node_count, 0)?;
    let suffix_length = if group.has_operation(OperationKind::GetMissing) { MISSING_SUFFIX.len() } else { 0 };
    validate_bounds(
        "the expanded length in bytes",
        template.get_key_length(),
        1,
        MAX_KEY_BYTES - suffix_length,
    )?;
    template.validate_uniqueness(group.part_count.unwrap_or(1))
}

fn validate_popularity(popularity: Popularity) -> Result<()> {
    match popularity {
        Popularity::Uniform {} => Ok(()),
        Popularity::Zipf { exponent }
        | Popularity::Latest { exponent }
        | Popularity::Scattered { exponent } => {
            validate_bounds("popularity.exponent", exponent, 0.0, MAX_EXPONENT)
        }
        Popularity::HotSet { keys_per_node, probability } => {
            validate_bounds("popularity.keys_per_node", keys_per_node, 0.001, 1e9)?;
            validate_bounds("popularity.probability", probability, 0.0, 1.0)
        }
    }
}
