//! What `zonemeta admin recover` prints.

use anyhow::Result;
use serde::Serialize;
use zonemeta_client::recovery::{RecoveryPlan, describe_damage_remedy};
use zonemeta_protocol::{NodeId, Position, PositionRange, ShardId};
use zonemeta_server::POSITION_FAMILIES;

use crate::backup::format_range;
use crate::output::{escape_message, print_json, print_line, print_notice};
use crate::session::Session;
use crate::status::{format_node_ids, format_shard_id};

const SHARD_LOSS: &str = "\
May be lost: every write after the stated log index, also if it was acknowledged. Such objects return to an
earlier version, reappear or disappear. No version is used again, and all earlier request IDs expire.
Nodes keep what the recovery supersedes for `zonemeta admin salvage`.
Records in these ranges may name bytes that were collected or deleted. Check their bytes:";
const CONTROLLER_LOSS: &str = "\
May be lost in the controller: node registrations, operator settings and garbage holds after the stated log index,
and the bucket creations, updates and deletions that no node had copied. Repeat them before writes resume, above all
one that turned versioning on, and see `zonemeta admin holds list`. The objects of a lost bucket become unreachable.
Named credentials are as the inventory or the survivor has them. Repeat any change that the inventory lacks.
The recovery pauses every lifecycle rule, because its removal may be lost.";

#[derive(Clone, Serialize)]
pub struct Plan {
    #[serde(skip)]
    pub start: Position,
    survivor: NodeId,
    last_log_index: u64,
    /// The survivor's entries after `last_log_index`.
    unconfirmed_entry_count: u64,
    /// The ranges whose records may name collected bytes.
    unverified_ranges: Vec<String>,
    /// Whether no node has rows of the shard, so that it restarts without any.
    is_empty: bool,
    /// With `is_empty`: the value for `--range` of `zonemeta import`.
    #[serde(skip_serializing_if = "Option::is_none")]
    range: Option<String>,
    /// The ranges in which the survivor had damaged rows, which the recovery erases.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    erased_ranges: Vec<String>,
    voters: Vec<NodeId>,
    /// Shards that were split from this one and have no replica of their own.
    children: Vec<ShardId>,
}

#[derive(Serialize)]
#[serde(tag = "result", rename_all = "snake_case")]
pub enum Outcome {
    HasQuorum,
    NoSurvivor,
    /// The shard has no replica, and is recovered with `parent_id`.
    InParent {
        parent_id: ShardId,
    },
    Planned(Plan),
    /// Recovered, but no second zone has the snapshot yet.
    Copying(Plan),
    /// Recovered, but damaged rows keep every snapshot from completing.
    Damaged(Plan),
    /// Recovered and copied, but the shards and the catalog do not agree yet.
    Reconciling(Plan),
    Recovered(Plan),
    /// An earlier command has recovered the shard, and its reconciliation has not ended.
    #[serde(rename = "reconciling")]
    StillReconciling,
    /// An earlier command has recovered the controller, and every shard agrees with its catalog.
    #[serde(rename = "recovered")]
    RecoveredEarlier,
    Failed {
        error: String,
    },
}

#[derive(Serialize)]
pub struct ShardReport {
    pub shard_id: ShardId,
    #[serde(flatten)]
    pub outcome: Outcome,
}

/// Returns the positions of a span of row keys, unless it has only rows of the shard itself.
fn find_position_range((start, end): &(Vec<u8>, Vec<u8>)) -> Option<PositionRange> {
    let [start, end] = [start, end].map(|key| {
        let (_, position) = key.split_first().filter(|(family, _)| POSITION_FAMILIES.contains(family))?;
        Some(Position(position.to_vec().into()))
    });
    Some(PositionRange { start: start?, end: end? })
}

impl Plan {
    pub fn new(plan: &RecoveryPlan) -> Plan {
        let &RecoveryPlan { survivor, ref start, ref order, is_empty, .. } = plan;
        let children = order.missed_splits.iter().filter(|split| split.is_recovered);
        Plan {
            survivor,
            start: start.clone(),
            last_log_index: order.last_index,
            unconfirmed_entry_count: order.last_entry.1.saturating_sub(order.last_index),
            unverified_ranges: plan.ranges.iter().map(format_range).collect(),
            erased_ranges: order
                .erased_spans
                .iter()
                .filter_map(find_position_range)
                .map(|range| format_range(&range))
                .collect(),
            is_empty,
            range: plan.find_empty_range().map(format_range),
            voters: [survivor].into_iter().chain(order.other_voters.iter().map(|&(id, _)| id)).collect(),
            children: children.map(|split| split.child_id).collect(),
        }
    }

    fn format_source(&self) -> String {
        let (survivor, index, voters) = (self.survivor, self.last_log_index, format_node_ids(&self.voters));
        if self.is_empty {
            return format!(
                "without any of its objects, because no node has them, with voters on nodes {voters}"
            );
        }
        let source = format!("from node {survivor} at log index {index}, with voters on nodes {voters}");
        match self.unconfirmed_entry_count {
            0 => source,
            count => {
                format!(
                    "{source}, and without {count} unconfirmed or inapplicable entries, which node {survivor} keeps"
                )
            }
        }
    }
}

impl ShardReport {
    pub fn new(shard_id: ShardId, outcome: Outcome) -> ShardReport {
        ShardReport { shard_id, outcome }
    }

    pub fn is_failure(&self) -> bool {
        matches!(self.outcome, Outcome::NoSurvivor | Outcome::Damaged(_) | Outcome::Failed { .. })
    }

    pub fn is_executed(&self) -> bool {
        matches!(
            self.outcome,
            Outcome::Copying(_) | Outcome::Damaged(_) | Outcome::Reconciling(_) | Outcome::Recovered(_)
        ) || self.is_earlier_recovery()
    }

    fn is_earlier_recovery(&self) -> bool {
        matches!(self.outcome, Outcome::StillReconciling | Outcome::RecoveredEarlier)
    }

    fn find_plan(&self) -> Option<&Plan> {
        match &self.outcome {
            Outcome::Planned(plan)
            | Outcome::Copying(plan)
            | Outcome::Damaged(plan)
            | Outcome::Reconciling(plan)
            | Outcome::Recovered(plan) => Some(plan),
            _ => None,
        }
    }

    fn describe_reconciliation(&self) -> &'static str {
        if self.shard_id == ShardId::CONTROLLER {
            "it creates and deletes no bucket until every shard has had a leader, and has stopped taking writes to \
             lost buckets"
        } else {
            "it serves once the controller has recorded the recovery"
        }
    }

    fn format_line(&self) -> String {
        let text = match &self.outcome {
            Outcome::HasQuorum => {
                "refused, because a quorum is reachable; `zonemeta status` names any node that it waits for"
                    .to_owned()
            }
            Outcome::NoSurvivor => "no reachable node has a complete replica".to_owned(),
            Outcome::InParent { parent_id } => {
                format!("has no replica; its rows are in that of shard {parent_id}")
            }
            Outcome::Planned(plan) => format!("would be recovered {}", plan.format_source()),
            Outcome::Copying(plan) => {
                format!(
                    "copying after its restart {}; it serves once a second zone has its snapshot",
                    plan.format_source()
                )
            }
            Outcome::Damaged(plan) => {
                let remedy = match self.shard_id {
                    ShardId::CONTROLLER => {
                        "the controller needs every row, so restore a backup into a new cluster".to_owned()
                    }
                    _ => describe_damage_remedy(self.shard_id),
                };
                format!("blocked by damaged rows after its restart {}; {remedy}", plan.format_source())
            }
            Outcome::Reconciling(plan) => {
                format!(
                    "reconciling after its restart {}; {}",
                    plan.format_source(),
                    self.describe_reconciliation()
                )
            }
            Outcome::StillReconciling => {
                format!("reconciling after an earlier recovery; {}", self.describe_reconciliation())
            }
            Outcome::RecoveredEarlier => "recovered by an earlier command".to_owned(),
            Outcome::Recovered(plan) => format!("recovered {}", plan.format_source()),
            Outcome::Failed { error } => format!("failed: {}", escape_message(error)),
        };
        format!("shard {}: {text}", format_shard_id(self.shard_id))
    }
}

/// Returns `reports`, in which a child that its parent's plan covers is no longer a failure.
pub fn print_reports(session: &Session, mut reports: Vec<ShardReport>) -> Result<Vec<ShardReport>> {
    for index in 0..reports.len() {
        let shard_id = reports[index].shard_id;
        let is_parent =
            |other: &&ShardReport| other.find_plan().is_some_and(|plan| plan.children.contains(&shard_id));
        if let Some(parent_id) = reports.iter().find(is_parent).map(|parent| parent.shard_id) {
            reports[index].outcome = Outcome::InParent { parent_id };
        }
    }
    if session.is_json {
        print_json(&serde_json::json!({ "shards": reports }))?;
        return Ok(reports);
    }
    reports.iter().try_for_each(|report| print_line(report.format_line()))?;
    let planned_ids =
        || reports.iter().filter(|report| report.find_plan().is_some()).map(|report| report.shard_id);
    if planned_ids().any(|shard_id| shard_id != ShardId::CONTROLLER) {
        print_line(format_args!("\n{SHARD_LOSS}"))?;
        let mut ranges =
            reports.iter().filter_map(ShardReport::find_plan).flat_map(|plan| &plan.unverified_ranges);
        ranges.try_for_each(|range| print_line(format_args!("  {range}")))?;
    }
    if planned_ids().any(|shard_id| shard_id == ShardId::CONTROLLER) {
        print_line(format_args!("\n{CONTROLLER_LOSS}"))?;
    }
    for range in reports.iter().filter_map(|report| report.find_plan()?.range.as_ref()) {
        print_line(format_args!(
            "\nAfter the restart, restore the shard's objects from an export:\n\n  \
             zonemeta import FILE --restore-deleted --range {range}"
        ))?;
    }
    for range in reports.iter().filter_map(ShardReport::find_plan).flat_map(|plan| &plan.erased_ranges) {
        print_line(format_args!(
            "\nLost to a damaged block: some objects, versions, uploads or garbage in range {range}"
        ))?;
    }
    if reports.iter().all(ShardReport::is_earlier_recovery) {
        print_line("every shard has a leader")?;
    }
    Ok(reports)
}

/// Names the buckets whose rules wait for the operator. It prints to stderr, so that it also accompanies JSON.
pub async fn print_paused_rules(session: &Session) {
    let subject = match session.client.list_buckets().await {
        Ok(mut buckets) => {
            buckets.retain(|bucket| bucket.lifecycle_rules.iter().any(|rule| rule.is_paused));
            if buckets.is_empty() {
                return;
            }
            format!("buckets {}", Vec::from_iter(buckets.into_iter().map(|bucket| bucket.name)).join(", "))
        }
        Err(error) => format!("all buckets (their listing failed: {error})"),
    };
    print_notice(format_args!(
        "The lifecycle rules of {subject} are paused. Check them with `zonemeta bucket get`, and resume them with \
         `zonemeta bucket update --lifecycle-rules`."
    ));
}
