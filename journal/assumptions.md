# The assumptions are wider than their goal

**Problem.** The goal for 0.4.0 was to assume only four things: no rollback of memory or of two zones' disks, destroyed nodes that stay so, the latest inventory, and one intact copy of a key.
A model that wrote none of the code compared [the assumptions](../docs/guarantees.md#assumptions) with that goal, by reading. **They are wider.**

| Further clause | Can a design exclude it? |
|---|---|
| `fsync` is durable; a restore reads its source's inventory; the accuracy and the rate of clocks | No |
| An abandoned disk counts as a restored one | Not if it has lost log entries |
| No node runs as two processes | Probably, for a copy of a directory. Each peer would have to record the copy durably before it answers, and refuse the original from then on. A suspension lets the copy pass a peer that never hears of it, so the arbiters would have to carry that fence |
| No return to a former host after `admin waive` | Only if [the restart of a process waits](boot-marker.md#a-waiver-on-another-host) |
| No clock is set back across `admin recover` | Yes, with the recovery epoch in each request ID. Clients [create IDs without contact](not-committed-after-recovery.md#request-ids-from-the-future) today, so that changes their interface |
| A node of 0.3.0 keeps its exposure | It ends with the upgrade |

**Decision.** Neither the fence nor the epoch is built, so no measurement speaks against them. Each changes the protocol, and the comparison came after its freeze.
