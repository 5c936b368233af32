//! The workload file, as `workloads/FORMAT.md` defines it.

pub mod key_template;
pub mod validation;
pub mod words;

use std::io::Read;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use zonemeta_protocol::ClusterSettings;
use zonemeta_testbed::{Environment, Fault};

pub const ZONE_COUNT: usize = 3;
const MAX_FILE_BYTES: u64 = 1 << 20;

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    pub seed: u64,
    pub duration_s: f64,
    pub ops_per_node: f64,
    pub objects_per_node: f64,
    pub clients: Clients,
    pub environment: Environment,
    pub groups: Vec<Group>,
    #[serde(default)]
    pub phases: Vec<Phase>,
    #[serde(default)]
    pub faults: Vec<Fault>,
    #[serde(default)]
    pub resizes: Vec<Resize>,
    pub cluster: Option<ClusterSettings>,
    pub collector: Option<Collector>,
    pub lifecycle: Option<Lifecycle>,
    pub feed: Option<Feed>,
    pub backup: Option<Backup>,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Lifecycle {
    pub objects_per_node: f64,
    /// The records that become due each second.
    pub due_per_node: f64,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Feed {
    pub retention_s: u64,
    pub consumer_count: u64,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Backup {
    pub start_s: f64,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Collector {
    /// The time for one pass over all buckets.
    pub interval_s: f64,
    pub min_age_s: f64,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Clients {
    pub count_per_node: f64,
    pub timeout_ms: u32,
    pub max_attempts: u32,
    pub retry: Retry,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Retry {
    Backoff,
    Immediate,
    /// The generator repeats each failed call at once, and the client library has its default options.
    Application,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Group {
    pub name: String,
    pub weight: f64,
    pub preload_weight: f64,
    pub bucket_count: u32,
    pub bucket_skew: f64,
    pub part_count: Option<u32>,
    pub stripe_depth: Option<u8>,
    pub key_template: String,
    pub mix: std::collections::BTreeMap<OperationKind, f64>,
    pub popularity: Popularity,
    pub record: RecordShape,
    pub list: Option<ListShape>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OperationKind {
    Create,
    Overwrite,
    ConditionalPut,
    Delete,
    Expire,
    Get,
    GetMissing,
    List,
}

/// The operations that share a latency percentile.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OperationClass {
    Write,
    Lookup,
    List,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
pub enum Popularity {
    // Serde rejects unknown fields only in a struct variant.
    Uniform {},
    Zipf { exponent: f64 },
    Latest { exponent: f64 },
    Scattered { exponent: f64 },
    HotSet { keys_per_node: f64, probability: f64 },
}

/// Inclusive `[minimum, maximum]` ranges.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RecordShape {
    pub location_count: [u32; 2],
    pub metadata_bytes: [u32; 2],
    #[serde(default)]
    pub metadata_format: MetadataFormat,
}

#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MetadataFormat {
    #[default]
    Base64,
    Text,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ListShape {
    pub prefix_depth: u32,
    pub delimiter: bool,
    pub page_size: u32,
    pub max_pages: u32,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Phase {
    pub start_s: f64,
    pub end_s: f64,
    pub multiplier: f64,
    pub group: Option<String>,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Resize {
    pub at_s: f64,
    pub scale: f64,
}

impl Resize {
    /// Returns the number of nodes after the resize.
    pub fn count_nodes(&self, initial_node_count: usize) -> usize {
        scale_quantity(self.scale, initial_node_count / ZONE_COUNT) as usize * ZONE_COUNT
    }
}

/// Multiplies a per-node quantity by `node_count` and rounds up.
pub fn scale_quantity(per_node: f64, node_count: usize) -> u64 {
    // The tolerance keeps 0.1 × 30, which is 3.0000000000000004 in binary, at 3.
    (per_node * node_count as f64 * (1.0 - 1e-14)).ceil() as u64
}

impl Workload {
    /// Reads and parses `path`. The caller applies its overrides and then calls [`Workload::validate`].
    pub fn read_file(path: &Path) -> Result<Workload> {
        let mut text = String::new();
        std::fs::File::open(path)
            .and_then(|file| file.take(MAX_FILE_BYTES + 1).read_to_string(&mut text))
            .with_context(|| format!("cannot read workload {}", path.display()))?;
        ensure!(
            text.len() as u64 <= MAX_FILE_BYTES,
            "workload {} exceeds the limit of {MAX_FILE_BYTES} bytes",
            path.display()
        );
        zonemeta_server::parse_toml(&text)
            .with_context(|| format!("cannot parse workload {}", path.display()))
    }

    /// Returns the product of the multipliers of the phases that apply to `group` at `time_s`.
    pub fn get_rate_multiplier(&self, group: &Group, time_s: f64) -> f64 {
        self.phases
            .iter()
            .filter(|phase| (phase.start_s..phase.end_s).contains(&time_s))
            .filter(|phase| phase.group.as_ref().is_none_or(|name| *name == group.name))
            .map(|phase| phase.multiplier)
            .product()
    }

    /// Returns the number of nodes that the resizes add. A decommissioned node is not used again.
    pub fn count_added_nodes(&self, node_count: usize) -> usize {
        let counts: Vec<_> = [node_count]
            .into_iter()
            .chain(self.resizes.iter().map(|resize| resize.count_nodes(node_count)))
            .collect();
        counts.array_windows().map(|[before, after]| after.saturating_sub(*before)).sum()
    }

    /// Returns the number of whole or partial seconds in the schedule.
    pub fn count_seconds(&self) -> usize {
        self.duration_s.ceil() as usize
    }
}

impl Group {
    pub fn format_bucket_name(&self, bucket_index: u32) -> String {
        format!("{}-{bucket_index}", self.name)
    }

    pub fn has_operation(&self, kind: OperationKind) -> bool {
        self.mix.get(&kind).is_some_and(|&weight| weight > 0.0)
    }
}

impl OperationClass {
    pub const ALL: [OperationClass; 3] = [Self::Write, Self::Lookup, Self::List];
}

impl OperationKind {
    /// In the order of the discriminants.
    pub const ALL: [OperationKind; 8] = [
        Self::Create,
        Self::Overwrite,
        Self::ConditionalPut,
        Self::Delete,
        Self::Expire,
        Self::Get,
        Self::GetMissing,
        Self::List,
    ];

    pub fn get_class(self) -> OperationClass {
        match self {
            Self::Get | Self::GetMissing => OperationClass::Lookup,
            Self::List => OperationClass::List,
            _ => OperationClass::Write,
        }
    }
}

impl std::fmt::Display for OperationKind {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}
