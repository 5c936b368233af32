# A completion after an abort got `precondition_failed`

**Found by** an independent model-run test of the core, as a lead. A second one reproduced it on real processes.

**Symptom.** The completion of an aborted upload got `precondition_failed` if its condition failed too. The [object model](../../docs/api/object-model.md#multipart-uploads)
promises `no_such_upload`, and that an upload stays open after a failed condition. No data was lost.

**Cause.** The shard checked the condition before it looked for the upload. The checker's model had the same order.

**Fix** ([`write.rs`](../../crates/objects/src/write.rs)). An absent upload takes precedence. The model now requires that, and still accepts only one error in each state.

**Cost.** None. Only the leader evaluates a write, so replicas of 0.2.0 agree. A leader of 0.2.0 gives the old answer.

**Test.** `report_closed_upload_before_failed_condition`.
