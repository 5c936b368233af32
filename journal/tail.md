# Committing on an incomplete replica

## Problem

In 0.1.0, when a second zone failed 5 s after the first had returned from 200 s away, 58% of operations failed, and one
shard for 102 s, with two zones up. The returning voter acknowledged nothing until its snapshot was installed.

## Options

| Option | Result |
|---|---|
| Every returning voter takes the tail at once | Not built. Its entries cannot be applied, so they stay in memory and each checkpoint restates them: 2.5 MB/s per node for the whole repair, in every return, to serve a rare second failure. Dropping the prefix that both others have leaves a gap between the snapshot and the tail |
| Only make snapshots fast | A delta of 15 minutes is 2.3 GB per node, or 12 s at 200 MiB/s. The target is 2 s |
| Grant the tail when commits need it | Chosen. It costs one round trip and one engine flush after the failure is detected, and the ordinary return is unchanged |

## What was subtle

- **The third voter must be complete, and it is down.** A new leader has never heard from it as a follower. It does know
  that the voter led the last term, and that suffices: no tail is granted to a leader, and the only other possible
  grantor lacked a committed entry.
- **Handing over the tail can replace entries that a live leader believes matched.** The receiver therefore raises its term
  before it copies.
- **The tail's acknowledgements raised the index that all replicas have**, which releases the history from which the delta
  is computed. That index now stands still during a tail.
- **Seed 732** had a leader with a damaged block, one follower with a tail and one behind the retained log. The leader
  could send no snapshot, and neither follower could repair it. The two followers together had everything, so the leader
  now has the tail's committed entries passed to the other.

In 1,000 seeds, 489 tails started in processes that a fault later stopped.

## The replacement of a wiped voter

It was a learner until it had its rows: a minute at 50 million records, during which a second failure stopped its shards.

| Option | Result |
|---|---|
| Promote it when the second voter fails | Impossible: the promotion needs a majority of the old half, which is then gone |
| A new role for incomplete voters | Not built. It changes a stored type, and every quorum rule |
| Promote it at once, and delay only `ConfirmPromotion` | Chosen, in 30 lines. Both other voters have every entry up to the promotion, so the argument for tails holds unchanged. The unconfirmed promotion already meant "list it as a learner, erase nothing, do not split" |

The cost: if a node starts once without its disk and then has it again, all its replicas are copied. Before, only those
were that had completed meanwhile.

## Runs

`second-zone-loss.toml` on 3 nodes and 10 reserved cores of a busy machine, one run each, without a violation:

| Commit | All shards writable after the second loss | Cause |
|---|---|---|
| `3b11dfc` | 2.76 s | Each of 48 replicas flushed the engine by itself, on four threads |
| `41e0bf4` | 1.43 s | They share one flush |

Seed 1634 found that erasing old rows on a full disk rewrote the applied row while a tail's start was being flushed. The next
start then took the log for damaged.

A review by reading found four more faults, which `race_tests.rs` now covers: a full disk erased the rows that
another voter's tail relied on; an installation kept a commit index beyond entries that raft-rs had just replaced; a delayed
handoff could conflict with committed entries and panic; and a snapshot older than the last checkpoint was accepted.

## At 50 million records

The first `lagging-follower-40` cut the second zone off 3 s after the return, when the node had served for 0.15 s and had not
surveyed it. Half of the shards then waited for the zone that failed last, 13.8 s. That fits the rule for old disks, so the
case now cuts at 5 s.

In that run, the new leaders were elected 0.5 s after the cut, but the first tails started after 1.25 s, and those of seven shards
only after 2.5 s. The voter had just received about 55 MB of missed entries, and its budget was 30 to 35 MB/s, so the flush before the tail is the
likely cause. An unpaced flush for that purpose was not tried.
