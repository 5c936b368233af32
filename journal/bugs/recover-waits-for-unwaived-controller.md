# Before the upgrade, `admin recover` failed beside a controller that waited for a lost voter

**Found by** an independent model-run review of [an earlier fix](recover-during-deletion-loses-put.md), which had caused it.

- **Symptom.** At cluster version 5, two nodes did not return from a power loss. The controller had two voters, and waited for the third. Every lost shard failed with "recover the controller first", which the command refused to do.
- **Cause.** Each shard's recovery read the catalog before it sent its waivers, and those waivers were what ended the controller's wait.
- **Fix.** The command sends the waivers of all shards first. If the controller's voters are not among the new ones, the error names `admin waive`.
- **Test.** `recover_shards_at_cluster_version_5_while_controller_waits_for_lost_voter`.
