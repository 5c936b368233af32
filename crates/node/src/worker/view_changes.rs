//! Logs the changes of liveness that move leaders, so that a slow failover can be traced to its cause.

use zonemeta_liveness::{LivenessView, PeerView};
use zonemeta_protocol::MonotonicTime;

pub(super) fn log_view_changes(previous_view: &LivenessView, view: &LivenessView, now: MonotonicTime) {
    let summarize_node = |view: &LivenessView| {
        (view.is_lossy, view.is_congested, view.disk.is_slow, view.processor.shedding_level)
    };
    if summarize_node(previous_view) != summarize_node(view) {
        let (is_lossy, is_congested, is_disk_slow, shedding_level) = summarize_node(view);
        tracing::debug!(
            is_lossy,
            is_congested,
            is_disk_slow,
            shedding_level,
            "this node's health has changed"
        );
    }
    let summarize_peer = |peer: &PeerView| (peer.is_live, peer.granted_epoch);
    for peer in &view.peers {
        if previous_view.find_peer(peer.node_id).map(summarize_peer) != Some(summarize_peer(peer)) {
            tracing::debug!(
                node_id = peer.node_id.0,
                is_live = peer.is_live,
                is_supported = peer.granted_epoch.is_some(),
                silence_ms = (now - peer.heard_at).as_millis(),
                round_trip_ms = peer.round_trip.as_millis(),
                "a peer's liveness has changed"
            );
        }
    }
}
