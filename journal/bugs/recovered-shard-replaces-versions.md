# A recovered shard replaced versions of a bucket that kept its versioning

**Found by** a model-run review of the recovery, and reproduced by an independent model-run test.

**Symptom.** Versioning was turned on in 12 buckets just before two zones were lost. Of the two surviving nodes, one had missed that, and the other had it only in its shards.
The first node's shards were recovered first. All 12 buckets ended up with versioning, but a put in between had replaced the previous version in each.

**Cause.** A shard serves once it has the controller's catalog. The controller learned of the update only from the reconciliation of a shard that had it.

**Fix.** When it plans the controller, `admin recover` asks every answering replica of every shard for its [versioned buckets](../../crates/client/src/recovery/catalog.rs).
The controller's survivor [stores](../../crates/controller/src/recovery.rs) a pending update for each that lacks versioning, in the batch that starts the new controller. Every reconciliation includes pending settings.

**Rejected.** Letting no recovered shard serve until all shards have reported. One shard without a survivor, or with a slow snapshot, would stop all others. A timeout on that wait would bring the bug back.

**Remains.** The command sees only applied entries, on answering nodes. An update that only a silent node or an unapplied entry has is adopted later, as before.

**Cost.** One request per answering replica, which reads the shard's bucket rows, each time the command plans the controller. The survivor reads the catalog once more.

**Test.** `replace_no_version_before_the_shards_with_the_update_are_recovered`.
