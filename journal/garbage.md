# Garbage collection

**Problem.** Overwrites stored garbage rows, but nothing listed or removed them, and deleted buckets never left the
catalog. A listing must never name a live byte, must leak none, and may add no lookup or row to a plain put.

## Where a live location is excluded

The options were compared by counting rows and lookups; only the last was built.

| Option | Cost of a plain put | Cost of a listing |
|---|---|---|
| A reference count per location | One lookup and one row per location | The rows that it returns |
| A put scans the key's garbage rows | One scan | The same |
| **The listing subtracts the key's references** | None | All rows of each listed key, once per page |

The listing subtracts the record, the old versions, the parts, *and the rows within the grace period*. Without the last,
a location that is written again and released again is listed from its old row, too early. A row of which nothing
remains is acknowledged by whoever found it; otherwise every listing would read it forever. The reads need one snapshot,
because a completion or a delete by version moves a reference between row families.

A partial overlap used to drop the whole location, which leaked the remainder. Extents are now subtracted. An overwrite
whose blobs all differ skips that by comparing pairs.

## What the simulator found

- **A recreated bucket can reference its predecessor's garbage.** I had excluded references per position, and a position
  contains the bucket ID. The first 1,000 seeds of the new checker listed such a live location. A restore into a recreated
  bucket does exactly this. The client now filters each entry through the later buckets of the name.
- **A wrong clock kept a deleted bucket in the catalog**, in 3 of 1,500 seeds. The purge waits for the creation time to
  expire, and that was the leader's wall clock. Limiting it to the median still failed 2 of 4,000 seeds, because two known
  clocks only bound the median. The purge now moves a future creation time to the present.
- Reading that code showed the mirror image: a shard whose time *starts* from two clocks, one of them years behind, never
  expires an outcome. Time now starts only from a median that is known within 10 s.
- The sweep charged a full step for a scan that tombstones had ended early. With the simulator's limit of eight
  tombstones, that delayed purges by minutes. It now returns the unused budget.
- **Two false alarms.** A delayed creation can bring the name back after the final deletion, so the check reads the
  catalog's deleted buckets instead of expecting `no_such_bucket`. And after a collector with `min_age_ms` 0 acknowledges a location's latest row, an older row lists it
  within the grace period. Its bytes are deleted by then, so the checker exempts it.

## The age of garbage ignores wall clocks

The release and the listing use the same elapsed time, so a pause only delays the entries that exist during it. Only the
horizon of request IDs follows the wall clocks. If the age did, a step would skip the grace period.

## Purging deleted buckets

The controller asks every stripe whether outcomes or garbage remain. That alone is not enough: the shard of a later bucket
can be behind in time, and would execute the retry of a write whose outcome was purged. The name therefore keeps the highest
horizon that the old shards reported, and clients answer `expired` below it. Removing the name altogether would need one
version floor for all names, which every deletion would raise.

## Fetch cost

An acknowledgement deletes its row, and the engine merges runs of tombstones. Collecting 10 entries took 5.0, 7.9 and
6.6 ms after 0, 500,000 and 1,000,000 acknowledgements (one run; the method is in docs/api/object-model.md).
