# Review of five tests that had been loosened

The review is by a model that wrote none of the five changes.

| Commit | Test | Result |
|---|---|---|
| `acb1792`, `e79659d` | The simulator's `full_disks.rs` | Restored: 3% of the runs, and no retry of `retry_later` or `request_expired`. Half of the runs have the original 3 MiB. The others keep 6 MiB, which [found a bug](recycled-log-segments-keep-space.md). A limit on its rate, below, is removed again |
| `ed60b65` | `is_io_error_expected` | The old check was wrong: the simulator itself postpones a worker on a slow processor, like a paused one, so the worker cannot report in time. The widened check accepted an error during any later slowdown of that process. It now extends the deadline only by postponements that begin before it |
| `ecb4933` | `keep_promise_of_voter_that_restarts_during_campaign` | The waiver stays: without it, the restarted voter [must wait](necessary-waits.md) for the isolated leader, so there is no election to test. The test is strict again: at `d17ab71` with `vote-after-restart.patch`, it fails with a stale lease |
| `53271de` | The leaders after a resume | The old assertion was wrong. It required 12 of 48, which is the tolerance under load, of an idle cluster. There the documented tolerance is 7.2 and even the target is 9.6, so 8 is the strictest valid bound. `drain_and_resume_a_node_or_a_zone` checks the balance under load, on the planner's model |
| `5b91f5d` | `lagging-follower` | Restored to 3 s, and not measured again. The wait that it showed is `known_issue_wait_when_zone_is_lost_before_returning_voter_is_ready` |

## The rate of puts on small disks

With the restored test, a node ran out of space in 1 of 1,100 runs. Its client sent up to 27 puts of 16 KiB in 100 ms. Each takes space in the log and in a table, so that is 860 KiB, and
the margin of that disk is about 290 KiB. docs/disk-faults.md assumes that the margin covers the writes of 100 ms, which on a disk of 400 MiB allows 165 MB/s. The phase then paced its puts at
exactly that bound, which was no fix. Leaders [now enforce a bound](write-burst-fills-small-disk.md), and the pacing is removed.
