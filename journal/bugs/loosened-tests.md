# Review of tests that had been loosened

The review is by a model that wrote none of the five changes.

| Commit | Test | Result |
|---|---|---|
| `acb1792`, `e79659d` | The simulator's `full_disks.rs` | Restored: 3% of the runs, and no retry of `retry_later` or `request_expired`. Half of the runs have the original 3 MiB. The others keep 6 MiB, which [found a bug](recycled-log-segments-keep-space.md). A limit on its rate, below, is removed again |
| `ed60b65` | `is_io_error_expected` | The old check was wrong: the simulator itself postpones a worker on a slow processor, like a paused one, so the worker cannot report in time. The widened check accepted an error during any later slowdown of that process. It now extends the deadline only by postponements that begin before it |
| `ecb4933` | `keep_promise_of_voter_that_restarts_during_campaign` | The waiver stays: without it, the restarted voter [must wait](../necessary-waits.md) for the isolated leader, so there is no election to test. The test is strict again: at `d17ab71` with `vote-after-restart.patch`, it fails with a stale lease |
| `53271de` | The leaders after a resume | The old assertion was wrong. It required 12 of 48, which is the tolerance under load, of an idle cluster. There the documented tolerance is 7.2 and even the target is 9.6, so 8 is the strictest valid bound. `drain_and_resume_a_node_or_a_zone` checks the balance under load, on the planner's model |
| `5b91f5d` | `lagging-follower` | Restored to 3 s, and not measured again. The wait that it showed is `known_issue_wait_when_zone_is_lost_before_returning_voter_is_ready` |

## The rate of puts on small disks

With the restored test, a node ran out of space in 1 of 1,100 runs. Its client sent up to 27 puts of 16 KiB in 100 ms. Each takes space in the log and in a table, so that is 860 KiB, and
the margin of that disk is about 290 KiB. docs/operations/disk-faults.md assumes that the margin covers the writes of 100 ms, which on a disk of 400 MiB allows 165 MB/s. The phase then paced its puts at
exactly that bound, which was no fix. Leaders [now enforce a bound](write-burst-fills-small-disk.md), and the pacing is removed.

## Three later changes

Another model, which wrote none of them, reviewed these.

| Commit | Test | Result |
|---|---|---|
| `89812da` | The simulator's waits | Restored. Status began to name the failed voter during a wait for a snapshot, so that wait passed as one that a waiver ends, and got 20 s instead of 10. It could also trigger the waiver of a retired node. The simulator now reads `list_waivable_nodes`, which is the earlier list. `assert_repair_wait` checks the difference |
| `178b2df` | A shard without a leader at the deadline, while another waits | The original check was wrong: it took a transfer of leadership for an outage. Its replacement also accepted an outage that began in the last 200 ms, and that only the following waiver ended. Such a shard must now serve again within 200 ms, before any waiver (`accept_transfer_at_deadline_only_if_shard_serves_again`) |
| `90e96e9` | `end_stall_only_after_lasting_pressure_on_peers`, from 15 to 17 s | Stays. It asserts the state at every second, so it is as exact as before, and follows a [deliberate change](second-write-stall-keeps-leaders.md) from 3 to 4.5 s. With 3 s, `fail_over_from_second_node_whose_engine_accepts_no_write` fails. No guarantee has that delay |

A second reader found that this last check looked at each shard only after it had waited for the previous one, so a long outage that ended during that wait passed. It now checks all shards
before it waits (`reject_outage_that_ends_during_the_wait_for_another_shard`).
