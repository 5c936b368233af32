# Standbys block a decommission during a zone's outage

**Found by** a model-run review, and reproduced on nine processes.

**Symptom.** One zone was down, and a survivor was decommissioned. Its 6 replicas moved, but after 60 s it still had 7 standbys, and the command named them as the cause.
After a SIGTERM of that node, every shard stayed writable, and the command finished within 12 s with standbys on every shard.

**Cause.** The controller [must keep](standby-on-decommissioned-node.md) a node registered while a standby votes on it. A leader replaces a standby only if its node is down, wiped or becomes a voter's.

**Attempt.** A voting standby on a drained node answered as full, like one that does not vote yet, and the leader counted a full standby as lost. The standby still stayed in the scenario below. And once its leader
failed, the shard answered writes with `retry_later` (`keep_voting_standby_on_drained_node`). The attempt was reverted.

A fix needs new messages. The controller's directive does not tell a decommission from a drain, and a leader learns neither from an idle standby. Both standbys leave to replace one, so the leader must
also know beforehand that another node will accept it. Otherwise an operator's command would end the protection against a second failure.

**Open.** The wait loses nothing and stops no request. Stopping the emptied node ends it.

**Test.** `known_issue_keep_standby_on_decommissioning_node_although_its_zone_has_another` is expected to fail, but only after the node's stop has moved the standby.
