# A process restart waited, because a lossy voter had not recorded the previous start

**Found by** the simulator, in seed 10407 at `08e8b2b7`, after the protocol's freeze. No write is lost.

**Symptom.** Voter B's process crashed with a valid boot marker, and voter A's zone was lost 80 ms later. After its restart, B waited for A, and named it.

**Cause.** The marker excuses A only if the third voter has seen B's earlier process run. It took B's support as the proof of that.
B had rebooted, and first heard the third voter while that one reported packet loss. A healthy node gives a lossy one no support, so 2.5 s of commits proved nothing.

**Fix.** The third voter, C, takes the echo of a heartbeat as the proof ([`starts.rs`](../../crates/liveness/src/suspension/starts.rs)). Every process echoes, whatever it thinks of the sender.

**Why that is safe.** The [boot marker](../boot-marker.md#safety) needs one fact of an entry: its process ran after every earlier entry of the list had begun. No node runs as two processes, so it then started after them.

1. C changes the list at a time T on its own clock, which it reads after the view or the audit report has arrived. Whatever the new entry stands for had begun by T.
2. The view holds an incarnation together with the latest send time that this incarnation has echoed, with the nonce of C's present process. If that time exceeds T, the incarnation received a heartbeat that was sent after T.
3. Support was only a carrier of that echo: its expiry is the echoed time plus at most 0.4 s. The old condition implies the new one.

Support also showed three things that the argument does not use.

| Support showed | Why it is not needed |
|---|---|
| B's process had finished its start | The entry excuses only a replica that was current in that process or a later one, which B's own marker says |
| C was healthy and exchanged frames with B | C records each incarnation before it answers it, and audits its suspensions, in any condition. The wait of a start only gives witnesses time, on which no proof relies |
| 0.1 s between T and the echoed time | It hid that two workers read their clocks separately, for pauses up to that length. T now never decreases, and is at least the time that the new entry has echoed |

The proof now arrives within two heartbeats of the first contact, before B has finished its start.

**Tests.** Seed 10407 passes with this change alone. `vouch_for_process_that_echoes_later_heartbeat_without_support` has the cause, and `keep_copy_behind_original_despite_delayed_view` the order.
Sixteen variants of a scenario with lost heartbeats did not wait before the fix, and we did not find out why.
