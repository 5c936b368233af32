# A worker's report outgrew its frame

**Found by** an independent model-run test of the limits. A worker that led 2,000 shards with boundaries of 1,024 bytes sent reports of 4.6 MB. The
controller refused them, and counted the node as down.

**Cause.** One report held every descriptor that the worker leads.

**Fix.** A report holds at most 512 shards. The controller already accepts several reports per node, so no format changes.

**Test.** `fit_each_part_of_a_report_in_a_frame`.

## The same mistake in the client

**Found by** a model-run audit of this page, and then shown on real processes. The receiver of a frame above 4 MiB closes the connection, and the client repeated the request until its timeout.

| Request | Before | Fix |
|---|---|---|
| `FilterGarbage`. Its limit of 60,000 locations allows 5.5 MB. Five recreations divided 10,000 locations with 64-byte blob IDs | The whole `list_garbage` failed with `retry_later` after 5 s | The entry is also withheld above a frame's size |
| `acknowledge_garbage` with 100,000 IDs, through a proxy | `outcome_unknown` after 5 s | `invalid_argument`, before anything is sent |
| `CallShard` of 5 MiB | `retry_later` after 5 s | The same, also for `CallNode` |

**Cost.** Those requests are encoded once more. A withheld entry waits until fewer references divide it.

**Tests.** `fit_the_largest_garbage_filter_in_a_frame` and `reject_an_operation_that_exceeds_a_frame_without_sending_it`.
