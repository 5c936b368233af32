# A lossy leader added no standbys and made no transfer

**Found by** an independent model-run test of limits, and by simulator seed 8286. During a zone's outage, the shards of a node with 25% loss had no standbys after 45 s, and stopped when it failed.

**Cause.** Membership changes, transfers, expiry and load reports required support, which healthy peers withhold from a lossy node. A standby also had to bind before it could vote, and raft-rs ignores a transfer order during a pre-vote.

**Fix.** A recent confirmed round [replaces support](../leaders-without-support.md). A lossy leader no longer blames standby candidates for its own loss. A new link no longer ends a node's lossy state before it has had the time to show a gap.

**Cost.** Two rounds per second for each shard whose leader has no support. A lossy leader now transfers to the only other voter, which pauses the shard once.

**Tests.** `protect_shard_of_lossy_leader_during_outage`, `transfer_from_lossy_leader_to_the_only_other_voter`, `serve_and_add_standbys_without_support_*`.
