# Request outcomes

**Problem.** A retry must return the first result, and `not_committed` must be final, for an hour. At 1.5M
writes/s that is 5.4 billion outcomes, too many for memory. A plain table of outcomes adds one lookup, one
row and one later deletion to every write, on a node whose limit is its disk.

## Where an outcome is stored

The alternatives were compared by counting rows and lookups; only the last was built.

| Option | Rows for a create, an overwrite | Lookups per write | Expiry |
|---|---|---|---|
| A row for each request, and one for garbage | 2, 3 | 2 | Deletes a row for every write |
| ID in the record; one family for outcomes and garbage | 1, 2 | 2 | Rereads all uncollected garbage in each pass, or rewrites it |
| Outcome rows keyed by time | 1, 2 | 2 | One range deletion, but a split must move rows |
| **ID in the record; garbage in its own family; a filter** | 1, 2 | 1 | Reads only rows without garbage |

A record starts with its request UUID and an 8-byte digest. When it is superseded, one row takes its outcome
and its garbage. Deletes, failed conditions and fences write a row without garbage.

Two families would cost three lookups per write. The filter removes two: the machine state holds the newest
UUID time of any outcome row, and a leader keeps the 1,024 newest UUIDs that it has written. An ID above that
time and outside that set has no row. The time alone would be defeated by one client whose clock is ahead.
That still happens after a leader change, for at most five minutes.

The state machine alone, on a stub engine: 200,000 requests with 33-byte keys, 3 locations and 64 bytes of
metadata, one per proposal. Ranges are of three runs on a shared AMD EPYC machine, with the system allocator.

| Request | CPU time | Lookups | Proposal bytes |
|---|---|---|---|
| Get | 0.11–0.13 µs | 1.00 | 0 |
| Create | 0.9–1.2 µs | 1.00 | 272 |
| Overwrite | 1.5–1.9 µs | 1.00 | 428 |
| Delete | 1.5–2.0 µs | 1.00 | 296 |

## Cache misses

A read job can return a value that a later write has replaced. Instead of versioning reads, a miss blocks
further writes to its key and copies the key's in-flight rows before the job starts. What the job reads then
cannot change. A key whose record is in flight needs no job, so a hot key pipelines.

## Expiry

The leader advances shard time on each write and tick, and every proposal carries it. `Expired` waits until
a horizon above the ID is committed, so an idle shard proposes only once a minute. In 0.1.0 that time could neither
catch up nor go back: downtime lengthened the retention for good, and a cluster formed 8 hours ahead rejected every write for
7 hours after its clocks were corrected.

| Option | Drawback |
|---|---|
| Follow the median at once | One step expires every outcome, and a step back applies purged writes again |
| Stamp each outcome with the elapsed time | An ID without a row could be new or purged |
| **Forward after one retention; back only across times of no accepted ID** | About 18 bytes per proposal |

Only the last was built. Catching up needs the second half, or an hour of wrong clocks would stop writes afterwards. One case stays:
when corrected clocks reach a period whose outcomes are purged, a new ID cannot be told from a retry, so both are `expired`.

A sweep pass starts once a row has been expired for an eighth of the retention, so a young or idle shard
reads nothing. It reads four rows for each one written. At 2,000 outcome rows/s with a 16 s retention, stored
rows peaked at 1.25 times the unexpired ones (`sweep_keeps_up_with_the_write_rate`).

The catalog does not purge deleted buckets by age. Its clock and a shard's differ, so a retry could miss its
outcome in the old bucket and apply again in the new one. [garbage.md](garbage.md) has the purge.

## Lookups without a bucket

A fence is a row in the key's shard, and a bucket that does not exist has no shard. A lookup that finds no
outcome in the deleted buckets of the name therefore answers `no_such_bucket`. In 0.1.0 that fenced nothing, so a
caller could delete its bytes and the delayed write still commit once the bucket was created. The reason given was that
every write would have to consult fences in the controller. That was wrong: the set is complete when the bucket is
created, so it can travel in the catalog entry that every writer already has.

| Option | Drawback |
|---|---|
| Raise the name's expiry horizon | Expires other IDs early, committed ones included |
| One time per name, up to which IDs are aborted | Aborts writes that nobody looked up |
| A fence row in a shard chosen by the name | A second request for each write in a bucket's first five minutes |
| **The controller keeps the UUIDs, and the next bucket inherits them** | A lookup in a missing bucket is a controller write |

Only the last was built. It is bounded at 1,024 names of 1,024 UUIDs, beyond which the oldest collapse into a floor.

## Garbage

Only the bytes that the new record does not reference are garbage. Comparing locations for
equality would collect bytes 0–100 of a blob after an overwrite that references bytes 0–200.

A later put can reference a location again after it became garbage. Finding that row would cost every put a
scan, so whatever lists garbage must exclude the locations that the key references; see [garbage.md](garbage.md).

## Do the tests detect bugs?

Each bug was introduced alone. The model test (`crates/objects/tests/model.rs`) runs 200 seeds from 0.

| Bug | Other failing tests | First failing model seed |
|---|---|---|
| No deduplication | 13 | 0 |
| A lookup writes no fence | 4 | 0 |
| A bucket fence is ignored | 2 | 0 |
| A cache hit overtakes a miss on its key | 1 | 0 |
| A read job replaces the in-flight record | 1 | 2 |
| A duplicate is answered before the commit | 1 | 0 |
| Emptiness is checked before the fence is applied | 1 | 0 |
| The filter's time is not replicated | 7 | 0 |
| `Expired` is answered before its horizon commits | 1 | None |
| Shard time ignores the monotonic clock | 1 | None |
| Shard time passes the median | 1 | None |
| Retained locations become garbage | 2 | None |
| A scan ignores the end of its shard | 2 | None |

The model test has correct clocks, distinct locations and no scans, which the last four bugs need. The early
`Expired` needs a retry of the same ID just after a leader change that loses the horizon.
