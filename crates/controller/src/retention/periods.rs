//! Chooses the grace period and the outcome retention of the cluster.

use zonemeta_protocol::{Error, Feature, RetentionPeriods};
use zonemeta_replication::MachineContext;

use super::Retention;
use crate::machine::ControlMachine;

impl Retention {
    pub fn get_periods(&self) -> RetentionPeriods {
        self.state.operator_periods.fill_from(self.state.node_periods)
    }
}

/// `reported` has each registered node's value, or `None` before its report. Any node can raise the period. It falls only
/// once every node is configured with a shorter one, and a node with the default may just lack the setting.
fn choose_period(current_s: Option<u64>, reported: Vec<Option<u64>>) -> Option<u64> {
    let longest_s = reported.iter().copied().max().flatten();
    match current_s {
        None => longest_s.filter(|_| !reported.contains(&None)),
        _ if reported.contains(&None) || reported.contains(&Some(RetentionPeriods::DEFAULT_S)) => {
            current_s.max(longest_s)
        }
        _ => longest_s,
    }
}

impl ControlMachine {
    /// Applies the operator's `change`, unless `is_dry_run`. Returns the resulting periods.
    pub(crate) fn configure_periods(
        &mut self,
        context: &mut MachineContext<'_>,
        change: RetentionPeriods,
        is_dry_run: bool,
    ) -> Result<RetentionPeriods, Error> {
        if change != RetentionPeriods::default() {
            change.validate()?;
            self.refresh_retention(context)?;
            if !is_dry_run {
                self.retention.state.operator_periods =
                    change.fill_from(self.retention.state.operator_periods);
                self.raise_policy_version();
                self.distribute_policy(context);
            }
        }
        let periods = change.fill_from(self.retention.get_periods()).fill_from(self.choose_node_periods());
        // The defaults are not stored, and a new leader lacks the reports of the nodes.
        let has_implied_defaults = Feature::GarbageHolds.is_enabled(context.cluster_version);
        Ok(if has_implied_defaults { periods.fill_from(RetentionPeriods::DEFAULT) } else { periods })
    }

    fn choose_node_periods(&self) -> RetentionPeriods {
        let (current, nodes) = (self.retention.state.node_periods, &self.topology.get_map().nodes);
        let reported = nodes.iter().map(|node| self.measurements.get_retention_periods(node.id));
        let (grace_periods, retentions) =
            reported.map(|periods| (periods.garbage_grace_period_s, periods.outcome_retention_s)).unzip();
        RetentionPeriods {
            garbage_grace_period_s: choose_period(current.garbage_grace_period_s, grace_periods),
            outcome_retention_s: choose_period(current.outcome_retention_s, retentions),
        }
    }

    pub(super) fn follow_node_periods(&mut self) {
        let (periods, state) = (self.choose_node_periods(), &mut self.retention.state);
        // A shard without a policy uses at least the defaults.
        let is_implied = state.version == 0 && periods == RetentionPeriods::DEFAULT;
        if periods != state.node_periods && !is_implied {
            state.node_periods = periods;
            self.raise_policy_version();
        }
    }
}
