//! The cost model. The unit of work is one lookup per second.

use zonemeta_protocol::ShardLoad;

/// Every replica logs and applies a write.
const REPLICA_WRITE_COST: f64 = 2.0;
/// The leader also receives, evaluates, sends and answers it.
const LEADER_WRITE_COST: f64 = 2.0;

/// Returns the work that the leader does on top of its work as a replica.
pub fn compute_leader_work(load: &ShardLoad) -> f64 {
    f64::from(load.read_rate) + LEADER_WRITE_COST * f64::from(load.write_rate)
}

/// Returns the work of each replica, the leader included.
pub fn compute_replica_work(load: &ShardLoad) -> f64 {
    REPLICA_WRITE_COST * f64::from(load.write_rate)
}
