# Extra copies took the space that a second voter needed

**Found by** an independent model-run test of the controller.

**Symptom.** A zone was down, extra copies had filled the spare space of another, and a node of that one failed. Most of its shards
kept one voter and nothing was planned, although several had a complete extra copy in the right zone.

**Cause.** A repair needed a target with spare space even if the target had the rows already. Extra copies were dropped only for writes.

**Fix.** The holder of a complete extra copy needs no space to become a voter. If a shard with one live voter has no target, the node
that is closest to having space drops one extra copy per round, of shards with two live voters
([`extra_copies.rs`](../../crates/placement/src/planner/extra_copies.rs)). The zone gets no new extra copy while such a shard waits, or
those would take the freed space.

**Other places.** The blockers of a decommission use the same check of space. Urgent repairs cancel the copies that hold their slots,
which was fixed separately.

**Cost.** The engine frees space only seconds after a drop, so a node may drop more copies than needed. They are added again afterwards.

**Test.** `promote_or_drop_extra_copies_that_take_the_space_of_a_second_voter`.
