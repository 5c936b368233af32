# The cost of listings

**Problem.** `browsing.toml` has 4% of delimiter listings, and missed its target at 9,200 operations/s per core. A subdirectory of
25 keys is in 80% of 16 stripes, so a page of 50 prefixes needs 640 seeks however it is fetched. Read threads took 41% of the
node's samples, and two functions of the allocator 12%.

## Steps

Single runs of six nodes on reserved cores of a busy machine. Other changes landed between them, and CPU per operation falls with the rate,
so only the first two rows are comparable.

| Design | Rate | CPU per operation | Target |
|---|--:|--:|---|
| Scans on the read pool | 9,200 | Saturated after the zone loss | Missed |
| On the worker; a seek steps before it searches; no allocation per prefix | 9,200 | 73 µs | Missed |
| Also a cache of each directory's prefixes | 16,000 | 45 µs, 47 µs | Missed, then met |
| Also one stripe per user | 16,000 | 44 µs | Met; listings' median fell from 24 to 5 ms |

I expected cheap seeks to be enough. But a stripe has two keys per prefix, so skipping reads every block of the directory anyway,
and the profile moved to the block cache. The directory cache avoids the blocks. This workload lists a directory about ten times per
new subdirectory; a directory that is listed once gains only the second row.

Against 0.1.0, alternately, with nine nodes at 20,000 on a dedicated machine, the worst window's success was 99.81% and 99.95%
instead of 8% and 7%. A third pair ran while the host stalled: 35% and 0.1%. Runs at 9,200 beside them missed the latency target
on both commits, by 10 to 14 ms on the new one. I had left their generator four cores, which it saturated.

## Bulk deletion

| Option | Drawback |
|---|---|
| Flush and merge tombstones sooner | Competes with the deletion for the disk |
| **The leader remembers ranges that its scans found empty** | Each put is compared with up to eight ranges |

Only the second was built. The median page during the deletion of 500,000 keys took 16.2, 8.6 and 11.1 ms on 0.1.0, and 4.8, 4.3 and
4.3 ms after, alternately on a busy machine.

## Striping by directory

It is an option and not the default. One hot directory lost 22% of 120,000 puts/s with sequential keys, and 24% with random ones,
against none for hashed keys. I had expected splits by load to rescue the random keys; within 25 s they did not. Hashing the parent
directory was not built: the subdirectories of a user would again be in all stripes.

The depth shares the varint of `stripe_count`, so stored buckets decode unchanged.

## One round for prefixes

Scans were sized for objects, so a page of 50 prefixes took 32 to 35 scans.

| Option | Drawback |
|---|---|
| Ask every stripe for the whole page | Fetches five times too much from a directory of plain objects |
| A node counts only objects toward the limit | The same, for subdirectories of one key |
| **The client remembers in how many stripes an entry was, by bucket and depth** | The first listing still takes two rounds. A wrong prediction fetches up to 124 entries per stripe, once |

The page now takes 16 scans. We did not measure its gain in CPU time apart from other changes. Every stripe still sends each prefix in full.

## Checking the stripe

A node trusted the stripe that a client named, so a faulty client could store a key where only listings found it. A shard has no catalog
by bucket ID, but each write already carries the controller's signature of its bucket. That now covers the stripes too, for about 5 bytes
and one hash per write. Reads are not checked: it would add 13 bytes to each, and a wrong one misleads only its own client.
