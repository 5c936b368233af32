# Standbys block a decommission during a zone's outage

**Found by** a model-run review, and reproduced on nine processes.

**Symptom.** One zone was down, and a survivor was decommissioned. Its 6 replicas moved, but after 60 s it still had 7 standbys, and the command named them as the cause.
After a SIGTERM of that node, every shard stayed writable, and the command finished within 12 s with standbys on every shard.

**Cause.** The controller [must keep](standby-on-decommissioned-node.md) a node registered while a standby votes on it. A leader replaces a standby only if its node is down, wiped or becomes a voter's.

**Attempt.** A voting standby on a drained node answered as full, like one that does not vote yet, and the leader counted a full standby as lost. The standby still stayed in the scenario below. And once its leader
failed, the shard answered writes with `retry_later` (`keep_voting_standby_on_drained_node`). The attempt was reverted.

A fix needs new messages. The controller's directive does not tell a decommission from a drain, and a leader learns neither from an idle standby. Both standbys leave to replace one, so the leader must
also know beforehand that another node will accept it. Otherwise an operator's command would end the protection against a second failure.

**Fix.** The controller's directives list the decommissioning nodes that have no replica. A leader treats a standby there like one on a stopping node: it searches first, and the standbys leave
only once it has found other nodes and both voters are reliable. No quorum changes. A node of 0.3.0 skips the field, and keeps its standbys as before.

**Cost.** Each of those shards is without standbys for the commits of the replacement, as at a graceful stop of that node.

**Test.** `move_standby_off_decommissioning_node_only_if_its_zone_has_another` was an expected failure.
