# A leader dated a record early after a pause of its machine

**Found by** the simulator, in seeds 14983 and 15444 at `08e8b2b7`.

**Symptom.** In a bucket with lifecycle rules, a put got a `modified_at` 2 s and 5 s before its request. The record could have expired that much early.

**Cause.** All voters were paused with their monotonic clocks, so the leader kept its term. It estimates a peer's wall clock from its own monotonic clock and the last heartbeat.
It evaluated the put before the next heartbeats, when both estimates and the lifecycle clock lagged by the pause, and outvoted its correct wall clock.

**First fix.** A write was dated no earlier than the lower of its request ID's time and the leader's wall clock. By reading, that left the error for a request ID from before the pause,
for a leader whose wall clock is behind too, and for the marker of an expiry, which has no request.

**Fix.** The leader [detects the pause](../dating-changes.md), and dates nothing until the next heartbeats.

**Test.** `date_write_correctly_after_a_pause_of_all_monotonic_clocks`.
