//! Failure detection at node 0, whose six peers have all recovered from a long silence.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use zonemeta_liveness::{DiskHistory, Liveness, Witness, WorkerReport};
use zonemeta_protocol::{ClusterId, DiskId, MonotonicTime, NodeId, Now};

const NODE_COUNT: u16 = 7;

struct Cluster {
    nodes: Vec<Liveness>,
    senders: Vec<(NodeId, Witness)>,
    time_ms: u64,
}

impl Cluster {
    fn new() -> Cluster {
        let build_node = |id: u16| {
            let mut history = DiskHistory::default();
            history.record_start(DiskId(id.into()), id.into(), 0);
            let sender = (NodeId(id), history.get_latest_start().unwrap());
            (Liveness::new(ClusterId(1), NodeId(id), history, BTreeMap::new(), 1), sender)
        };
        let (nodes, senders) = (0..NODE_COUNT).map(build_node).unzip();
        Cluster { nodes, senders, time_ms: 0 }
    }

    /// Drops the heartbeats from `silent_ids`. Returns the number of live peers of node 0.
    fn run_for(&mut self, duration_ms: u64, silent_ids: Range<u16>) -> usize {
        for _ in 0..duration_ms / 10 {
            self.time_ms += 10;
            let now = Now { monotonic: MonotonicTime(self.time_ms * 1_000_000), wall_ms: self.time_ms };
            for id in 0..NODE_COUNT {
                let peers = BTreeSet::from_iter((0..NODE_COUNT).filter(|&other| other != id).map(NodeId));
                let report =
                    WorkerReport { senders: self.senders.clone(), peers: Some(peers), ..Default::default() };
                let node = &mut self.nodes[usize::from(id)];
                node.handle_report(now, report);
                for heartbeat in node.poll(now).heartbeats.into_iter().filter(|_| !silent_ids.contains(&id)) {
                    self.nodes[usize::from(heartbeat.to.0)].handle_heartbeat(now, heartbeat);
                }
            }
        }
        self.nodes[0].get_view().peers.iter().filter(|peer| peer.is_live).count()
    }
}

#[test]
fn use_shortest_timeout_only_when_some_peers_fail_together() {
    for (silent_ids, expected_live_count) in [(1..2, 6), (1..4, 3), (1..7, 6)] {
        let mut cluster = Cluster::new();
        cluster.run_for(3000, 0..0);
        cluster.run_for(400, 1..7);
        assert_eq!(cluster.run_for(200, 0..0), 6);
        assert_eq!(cluster.run_for(550, silent_ids.clone()), expected_live_count, "{silent_ids:?}");
    }
}
