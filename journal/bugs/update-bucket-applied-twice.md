# One call of `update_bucket` took effect twice

**Found by** an independent model-run test that checked recorded histories. The repeated hold and the lost quota limit were its leads.

**Symptom.** A proxy paused for 3 s during an update that set a lifecycle rule. The controller published the rule, and a second call removed it. The proxy then installed it again, and records expired.

**Cause.** The task took its update for finished only if the published settings had its values, and otherwise began it again. Four other paths had the same mistake:

- A native client sent a bucket change to a second proxy when the first was silent. It answered `outcome_unknown`, but both executed it.
- The creation of a hold polled by repeating its request, which created the hold again after a release. The Python and Go clients repeated it too.
- `bucket update --max-objects` read the quota and replaced both limits, so concurrent commands lost one.
- `get_bucket` accepted a shard's later generation with equal values as proof of its cached settings, while different ones were published.

**Fix.** The [task](../../crates/client/src/tasks/bucket_update.rs) begins again only if no copy of its request can have been accepted. It succeeds once the accepted generation or a later one is published, and otherwise answers `outcome_unknown`.
No client sends these calls again once they may have been executed. A hold's creation carries `min_hold_id`, and the controller refuses it once a hold of the name with such an ID may have ended.
One limit is a `QuotaLimit`, which the task resolves under the generation that it names. `get_bucket` requires an equal generation.

**Rejected.** A token in the settings would need cluster version 8 and a history of tokens. It would only turn `outcome_unknown` into an answer when a lost reply coincides with a conflicting update.

**Cost.** One more round trip per hold. `create_garbage_hold` reports `outcome_unknown` after a lost connection. A proxy of 0.4.0 refuses an update of one limit.

**Tests.** [`bucket_updates.rs`](../../crates/client/tests/core/bucket_updates.rs), `send_a_call_without_request_id_to_no_second_proxy_after_one_may_have_executed_it` and `create_no_hold_again_for_a_copy_that_arrives_after_its_end`.
