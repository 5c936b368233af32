# A process restart waited, because a lossy voter had not recorded the previous start

**Found by** the simulator, in seed 10407 at `08e8b2b7`, after the protocol's freeze. **Open.** No write is lost.

**Symptom.** Voter B's process crashed with a valid boot marker, and voter A's zone was lost 80 ms later. After its restart, B waited for A, and named it.

**Cause.** The marker excuses A only if the third voter has seen B's earlier process run. It takes B's support as the proof of that.
B had rebooted, and first heard the third voter while that one reported packet loss. A healthy node gives a lossy one no support, so 2.5 s of commits proved nothing.

**Not fixed.** An echo of a recent heartbeat should prove as much as support, but that changes the argument of the [boot marker](../boot-marker.md), and needs its own review and seeds.

**Test.** `wait_after_process_restart_beside_lossy_voter` runs the seed. Sixteen variants of a scenario with lost heartbeats did not wait, and we did not find out why.
