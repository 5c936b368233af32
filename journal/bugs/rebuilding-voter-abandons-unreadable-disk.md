# A rebuilding voter could abandon an unreadable disk beside one live voter

**Found by** an independent model-run review of [the status of a rebuilding voter](status-lists-empty-voter.md), by reading. It was not shown on real processes.

**Symptom.** A node that cannot read its disk at a start may abandon it only while each of its shards has two other live voters. A voter that was being rebuilt skipped that check,
although its tail can be the second copy of entries that the standbys have released.

**Cause.** The status lists that voter as a learner, and `can_rebuild_node` took only voters and standbys for the node's replicas.

**Fix.** It counts learners too. No other decision reads those lists: the controller and a drain use the descriptors, and `admin recover` inspects the replicas.

**Cost.** A node with an unreadable disk also waits for the shards of which it has an extra copy or the target of a move, while they have one live voter.

**Test.** `keep_unreadable_disk_of_rebuilding_voter_beside_one_live_voter`, which failed before.
