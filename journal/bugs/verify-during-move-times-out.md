# `admin verify` failed on a healthy cluster while replicas moved

**Found by** an independent model-run test of upgrades, in which one verification after a split waited for over a minute. A decommission
then showed such waits on demand, also in 0.2.0.

**Symptom.** The command waited for its whole timeout, printed "no digest before the timeout", and exited with 1.

**Cause.** It waited for the nodes that the leader had named at the start. A move erases its source's replica, and the digest with it.

**Fix.** If all workers of such a node answer without the replica, the client starts the shard's verification again, at most four times
([`verification.rs`](../../crates/client/src/tasks/verification.rs)). Dropping the node would have left the move's target unchecked. It does
not restart once a replica has reported damage, because the repair would hide that.

**Other places.** A voter that restarts, or passes the entry by a snapshot, [gave no digest either](verify-skipped-by-snapshot.md).

**Cost.** While a voter's node has an empty disk, the other replicas read the shard up to five times.

**Test.** `restart_verification_a_limited_number_of_times_while_a_node_has_no_replica`.
