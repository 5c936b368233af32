# A waiting split request slowed all repair

**Found by** an independent model-run test of the controller.

**Symptom.** While `split_shard` waited for a shard with standbys, 16 to 36 replicas were rebuilt in 45 s, against over 110 without it.

**Cause.** A requested split was stored among the plan's directives. No plan starts for 3 s while one of those is unconfirmed, and the
client's next poll made the controller discard the plan in progress.

**Fix.** Requested splits are kept apart, and no plan waits for them ([`planning.rs`](../../crates/controller/src/planning.rs)). A shard's
leader gets the planned change first. Both name one generation, so at most one applies.

**Other places.** A planned change that never has an effect, such as the split of a shard that one key fills, made every round take 3 s.
The controller now waits only once for a shard's generation.

**Cost.** A requested split waits for a planned change of its shard, which it used to replace.

**Tests.** `plan_at_every_tick_while_requested_split_waits` and `wait_only_once_for_planned_change_without_effect`.
