# The redesigns that 0.4.0 lacks

**Problem.** A review of 0.3.0 proposed one mechanism for each of several purposes, and expected that to end 13 known issues. Three of its changes exist:
[dropping version 5](dropping-version-5.md), [bucket descriptors](bucket-descriptors.md) and [the operation table](operation-table.md). Before the release, a model that wrote none of the
code looked for the others in `5320919e`, by reading and by text counts. None of them was built then. It found no record of an attempt, so no measurement speaks against them.

| Proposal | What exists | Known issues that remain |
|---|---|---|
| One verdict on a peer's health, with its start time | **Built since:** [`NodeHealth`](one-health-verdict.md) has the only `is_down`, and dates each failure for every leader. Heartbeats and load reports remain its two sources | None. A new leader restarted a lossy voter's downtime; [that is fixed](bugs/lossy-voter-gets-no-standbys.md) by the field `heavy_loss_since` and by a shorter delay for an unknown start |
| Typed states for a replica's data and a follower's progress | **Built since:** [`DataState` and `FollowerState`](typed-states.md), each with its transitions and invariants in one module. "Current" means only "not rolled back" | None was expected to end |
| Node-wide duties outside `Worker`; one interface for rollback protection | **Built since:** [`NodeDuties`](node-duties.md), which one worker holds, and [`RollbackProtection`](rollback-protection-interface.md). `Worker` has methods in 26 files instead of 30 | None was expected to end |
| One memory pool with reservations | **Built after the review:** [the pool](memory-pool.md) replaces the budgets of `objects`, `http`, `client` and `transport`, and also counts admitted requests and the catalog | The two that it was expected to end are gone, and so are incomplete native frames. [Incomplete HTTP requests](bugs/small-requests-exceed-memory-limit.md) remain |
| One client peer per IP address | [Built](client-peers.md) after this review. The rotation among a name's addresses is removed | None |

**Result.** Eight of the 13 are gone: seven with version 5, and the lossy voter's. Five remain, each with its test in the [known issues](../docs/known-issues.md). None of the five loses data or gives a wrong answer.
The client peers and the memory pool are the two changes that users would notice.

**Adding an operation.** `7bcca45e` added `update_metadata` in 12 source files. Lifecycle rules, the change feed's checker and the asyncio client have each added a file to
[that list](../docs/development/adding-an-operation.md), so the same commit would now touch 15, and the generated Go code. Its own type of change in the feed takes three more.
