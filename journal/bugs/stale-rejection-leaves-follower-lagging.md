# A delayed rejection left a current follower lagging in an idle shard

**Found by** the simulator, with seed 7347 of a local variant that has more nodes and a shorter first phase.

**Symptom.** All four replicas of an idle shard had every entry, but the controller never dropped the extra copy. The leader counted the shard as under-replicated until its next write.

**Cause.** A follower's rejection of an append arrived after its acknowledgement of the same entry, while the leader probed that follower. raft-rs 0.7 ignores such a rejection only while it pipelines.
Here it lowered the next index to the matched one, which the log no longer retained, so the follower counted as lagging. raft-rs sends nothing to a follower that matches its last entry,
so no response corrected that. With a live follower, the same rejection starts a needless snapshot.

**Fix.** The leader drops a rejection of its term at or below the follower's matched index ([`leader.rs`](../../crates/replication/src/consensus/leader.rs)).
A follower that has really lost an acknowledged entry [abandons its disk](../../docs/design/rollback.md#witnesses), and returns under a new identity.

**Test.** `ignore_delayed_rejection_of_acknowledged_entry`.
