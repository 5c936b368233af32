# An import just after `admin upgrade` undid the deletes of 0.2.0

**Found by** an independent model-run review of [the fix to those imports](import-undoes-deletes-of-previous-release.md), on six processes. An import that
directly followed the command restored all 50 deleted versions and exited with 0, in three of three runs. Five seconds later, it refused them.

**Cause.** The command returned when the controller had committed the version. A node learns it with its next report, and follows the rules of version 5
until then. The advice of `admin recover` to upgrade before writes resume had the same gap.

**Fix.** The command waits until the handshake of every node shows the new version.

**What remains.** A bucket that is created within five minutes after the command refuses imports too, although it has every tombstone: the shard
compares its own clock with the bucket's creation time, and the released catalog entry has no field for the cluster version. The command says so.
`known_issue_refuse_a_restore_just_after_the_upgrade` shows it.

**Attempt.** Without the five minutes, that test passes. But a bucket that the controller's clock dates after the shard's switch can be older than it, and then imports what 0.2.0 has deleted:
`import_into_a_bucket_that_was_created_after_the_upgrade` fails. It was undone. The controller's last bucket ID at the upgrade is no bound either, because shards switch later.
Each shard could read that ID after its own switch. That was not built: it is a new exchange and a new stored field, for a wait that a cluster has once.

**Cost.** The command takes about one report interval longer.

**Test.** `return_from_upgrade_only_once_every_node_uses_the_new_version`.
