# The shared log

**Problem.** All shards of a node share one log with 500 or more syncs/s of 1–30 KiB, on a disk capped at
32 MiB/s and 3,000 IOPS. Recovery must tell a torn last batch from lost data: a node that drops
acknowledged entries as a "torn tail" and then votes can lose committed writes.

## Library or own code

raft-engine 0.4.2 is fast enough (preliminary: 1.1 µs of CPU per entry in batches of 16), but it panics on a
failed sync and brings 81 crates. A log of opaque records takes about 450 lines behind the file system trait
that the simulator replaces, so we wrote one.

## Format

| Option | Result |
|---|---|
| One header per batch, packed | Rejected. A batch rewrites the block that ends the previous one, so a torn write can damage synced data |
| One header per batch, aligned | Rejected. The search for a later batch reads user bytes, which can imitate a header. A secret salt would fix that, but needs randomness and a segment header |
| **One header per 4 KiB block** | 0.9% overhead. User bytes never lie where a header is read, and a stale block has a lower sequence |

Batch `n + 1` is written only after `n` is synced, so one valid block of `n + 1` turns damage to `n` into
corruption. Damage to the very last batch cannot be told from a torn write; peers' witnesses cover it.

The first plan deleted released segments oldest first, with a directory sync each. It cannot detect a lost
oldest segment. Instead each batch carries the lowest sequence that recovery needs. A release then costs no
I/O, and released files can be recycled or removed in any order.

## Cost of a sync

`cargo run --release -p zonemeta-storage --example measure_log DIR`; ext4 on a loop device, Linux 6.18, a
shared virtual machine, one run of 2,000 syncs. Cells are KiB per sync from the device's counters, and p50
latency in µs.

| Segment | 1,000 B batch | 8,000 B | 30,000 B |
|---|---|---|---|
| New, extended by each write | 28.0, 762 | 32.0, 667 | 57.0, 648 |
| **New, zero-filled 128 KiB ahead** | 8.6, 331 | 17.0, 310 | 62.4, 322 |
| **Recycled** | 4.0, 273 | 8.0, 283 | 32.0, 252 |
| Recycled, without `O_DIRECT` | 4.0, 262 | 8.0, 333 | 32.0, 242 |

An extending write commits the file system's journal, which costs 24 KiB and a third device operation. Zero
fill writes every byte twice instead, so it is limited to batches of up to 32 KiB. It rides in the batch's own
write, so there is no burst.

**Wrong guess.** We expected buffered writes to write back whole large folios. The device counters show no
such effect on this kernel. `O_DIRECT` stays for two other reasons: the log does not evict the engine's files
from the page cache, and a restart after a failed sync reads the disk, not pages that were never stored.
