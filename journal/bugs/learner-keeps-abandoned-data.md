# A learner on a full disk kept the abandoned data forever

**Found by** an independent model-run review of [keeping such a replica a learner](full-abandoned-disk-refuses-puts.md), on real processes.

**Symptom.** A node abandoned a disk with 50 MiB free. It never removed the old data or became ready, and up to 84% of the cluster's puts failed for the 50 s of a run.
Before that change and the limit on a learner's entries, it was ready within 6 s.

**Causes.** The removal needs a current snapshot offer, which says that the other voters are complete, for each replica that does not vote.

| Replica | Why it had no such offer | Fix |
|---|---|---|
| A learner whose node had led the shard until a crash | The offer counted the voter of the abandoned disk among the others, and the new leader had never heard from it | [`snapshot_sender.rs`](../../crates/replication/src/replica/snapshot_sender.rs): a voter on the receiver's node does not count |
| One whose snapshot had fitted | Its installation ends the offers, and the entries of its promotion waited for space | [`rebuild.rs`](../../crates/node/src/worker/rebuild.rs): it needs no source. Its snapshot follows its addition, and thus every entry of the abandoned disk |

**Wrong guess.** The first cause seemed to explain the first runs, but those stopped the node gracefully and had only the second.

**Cost.** None. No format changed.

**Tests.** `remove_abandoned_data_from_a_former_leader_whose_disk_is_already_full`, `remove_abandoned_data_while_a_copied_replica_awaits_its_promotion`.
