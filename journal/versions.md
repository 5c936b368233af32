# Versions across bucket recreation

From cluster version 7 on, [recovery epochs](recovery-epochs.md) replace this design and its tests.

**Problem.** A version came from its shard's counter. A recreated bucket has a new ID, so a key can move to a
shard with a lower counter. Its version then went backward, and a stale `if_version` could match an unrelated
record. An independent check found it. The simulator had not, because the history checker allowed versions to
restart at a recreation.

## Options

Only the last was built.

| Option | Drawback |
|---|---|
| The bucket ID in the high bits of a version | A version has 53 bits, and a bucket ID 32 |
| Versions from a clock | Safety would depend on clocks |
| A write raises the shard's counter to a floor | One request could exhaust the counter for all buckets of the shard |
| **Version = the bucket's `version_base` + the shard's counter** | 1 to 8 bytes per write request; each recreation adds a whole counter to the base |

Each fenced shard reports its counter, the decision to delete stores the maximum, and the next bucket's base is
the previous base plus that maximum. A shard that is past the fence reports too, but the attempt is then
decided, and the controller keeps the first decision.

The shard trusts the base in a request, as it trusts the position. A native client that sends a wrong one can
misorder the versions of the keys that it writes, and of no others.

An encoded bucket grew from at most 38 to 54 bytes. A catalog page now ends at 5,000 deleted buckets instead of
10,000, to stay below 1 MiB.

## Result

`cargo run --release -p zonemeta-simulator -- --seeds 0..1000 --threads 4`, with a checker that requires
increasing versions: 512 seeds failed before the change, all in the recreated bucket, and none after.

## Checking the base that a client states

| Option | Objection |
|---|---|
| A shard records the base of its first write | One faulty write would make it reject all correct ones |
| Raise the counter above a key's current version | One faulty write would exhaust the counter of every bucket in the shard |
| Wait for the catalog | Writes would depend on the controller |
| Compare with the node's copy of the catalog, if it has the bucket | A new bucket is unchecked for about a second, and all are after a restart without the controller |
| **The controller signs each bucket's properties** | Eight bytes and one SipHash of 16 bytes per write |

0.1.0 compared with the copy. The objection to signing had been the distribution of a key, but every node already stores the
random disk IDs of the bootstrap. Signing also refuses bucket IDs that do not exist yet, and removed a table shared between
workers and a scan in `create_upload`.
