//! Keeps a decommissioning node registered while it is an arbiter of a suspended link. Once it is removed, it can neither
//! be asked to revoke the suspension, nor be assumed to have. The state is not replicated: every node repeats its report.

use std::collections::BTreeMap;
use std::time::Duration;

use zonemeta_protocol::{ArbiterNeed, Decommissions, MonotonicTime, NodeId};

use crate::machine::ControlMachine;

/// A report outlasts a restart of its node's process, but a node that stays down delays no decommission.
const REPORT_LIFETIME: Duration = Duration::from_secs(10);

/// The latest report of each node that needs arbiters, with its arrival time.
#[derive(Default)]
pub(crate) struct ArbiterReports(BTreeMap<NodeId, (MonotonicTime, Vec<NodeId>)>);

impl ControlMachine {
    pub(crate) fn handle_arbiter_report(
        &mut self,
        now: MonotonicTime,
        node_id: NodeId,
        arbiter_ids: Vec<NodeId>,
    ) -> Decommissions {
        let map = self.topology.get_map();
        if arbiter_ids.is_empty() || map.find_node(node_id).is_none() {
            self.arbiter_reports.0.remove(&node_id);
        } else {
            self.arbiter_reports.0.insert(node_id, (now, arbiter_ids));
        }
        Decommissions {
            map_version: map.version,
            is_any_pending: !self.topology.decommissioning_nodes.is_empty(),
            leaving_ids: self.planning.empty_since.keys().copied().collect(),
        }
    }

    /// Returns what delays the removal of the nodes without replicas. An arbiter that is down could revoke nothing.
    pub(crate) fn list_arbiter_needs(&self, now: MonotonicTime) -> Vec<ArbiterNeed> {
        let is_awaited = |id| {
            self.planning.empty_since.contains_key(&id) && !self.measurements.get_health(now, id).is_down()
        };
        let reports = self.arbiter_reports.0.iter();
        reports
            .filter(|(_, (reported_at, _))| now - *reported_at < REPORT_LIFETIME)
            .flat_map(|(&node_id, (_, ids))| {
                ids.iter().map(move |&arbiter_id| ArbiterNeed { arbiter_id, node_id })
            })
            .filter(|need| is_awaited(need.arbiter_id))
            .collect()
    }
}
