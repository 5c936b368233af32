# One descriptor per bucket, and versioning for an existing bucket

**Problem.** Turning on versioning meant copying the bucket. A model-run design review counted five ways in which a shard learned of a bucket:
the signed fields of a write, `SetBucketState`, two meanings of its attempt 0, `Reconcile`, and deletions in a recovery order. None could change a setting.
Signatures never expire, so a client with a cached "unversioned" would send a version's bytes to the garbage.

[docs/design/bucket-descriptors.md](../docs/design/bucket-descriptors.md) describes the result. The alternatives below were rejected by argument, and were not built.

## How a write gets the settings

| Option | Verdict |
|---|---|
| Reject stale writes | Clients of 0.3.0 cannot decode a new rejection, and a refresh needs the controller |
| Signatures that expire | Writes would stop without the controller, and clocks would become a safety assumption |
| Publish first, and let writes spread the setting | `get_bucket` would show versioning while a shard still overwrites |
| **Send to every shard, then publish** | Chosen. An update waits for an unavailable shard |

**Safety.** A shard answers once the proposal with the descriptor is applied. Every write that was evaluated earlier is in that proposal or a previous one, and every later
one sees the descriptor. Overriding a write on its arrival is not enough: it can wait for a disk read while the update returns, and a get can then see the record that it is
about to destroy. So the override is repeated before the evaluation. A split copies the descriptor in the parent's log, and the broadcast continues from the end that each shard reports.

The first plan was one generation for the whole descriptor. But a deletion by 0.3.0 sends only a status, which must not reset settings, so each part has its own version.
Versioning is merged by "or": a recovered controller can assign a higher generation without it, and an unversioned delete of a key with a history would leave an old version as the latest.

## Recovery

The controller needs the shards' state, and the shards need the controller's. Collecting from all shards first would be exact, but one shard that is still copying its
snapshot, or has no survivor, would stop every other. So each shard still resumes alone, and only a bucket that was being deleted stays fenced until all have reported.

That leaves a window if both the controller and a shard have lost an update: the shard overwrites until another reports it. The update is then among the losses that the operator has accepted.

A surviving tombstone does not delete the bucket outright. A shard that has lost its fence can have acknowledged writes by then, so the controller begins an ordinary attempt, which checks emptiness.
A surviving fence starts no attempt, because its deletion may have been answered with `bucket_not_empty`. Nor is it removed by an aborted attempt in the catalog: a client that was deleting
during the recovery would take that for its own, and report `bucket_not_empty` for an empty bucket. The shard asks again instead.

One message with all updated buckets would pass the request limit at some tens of thousands of buckets, and the recovery would never end. Hence the pages of 4,096.

## What the change broke elsewhere

- The export took a changed `versioning` for a recreated bucket, and ended that bucket without an error: 1,000 of 8,002 lines in the new test. The command line of 0.3.0 has that code, and no node can prevent it. Its check is a `GetBucket`, which every client of 0.3.0 also needs to resolve a name. Refusing that release's listings of an updated bucket leaves an update between a page and its check. It is an upgrade step.
- Imports ignored the tombstone of an unversioned delete in a versioned bucket, so an old export restored a deleted object without locations.
- Without the controller, `get_bucket` trusted any cached entry whose ID a shard still served. A proxy of 0.3.0 was seen to answer `versioning: false` there, and still does.
- I first left a deletion alone that the recovered catalog itself had decided, so that bucket existed again unless a shard had its tombstone. An existing end-to-end test showed it.

## Measurements

Nine nodes and Python clients shared four cores of a busy machine. The puts went through a real proxy of 0.3.0 that had cached the bucket.

| Run | Result |
|---|---|
| `update_bucket`, idle, five times each | 4 to 14 ms with 16 stripes, 25 to 36 ms with 1,024 |
| Three updates, each just after a zone was killed, under puts and eight splits | 0.47 to 0.53 s. No put failed, and all 48,396 that began afterwards kept their version |
| Overwrites with two of the controller's voters killed | All 26 keys whose puts succeeded kept their version |

Deliberate bugs, each in 300 seeds of the simulator. A unit test also fails for each.

| Bug | Failing seeds |
|---|--:|
| No override | 38 |
| An interrupted update is not resumed | 12 |
| A recovered controller adopts no settings | 11 |
| `get_bucket` trusts a cached entry | 4 |
| A split copies no settings | 1 |
| No override after a disk read | 0 |
| A recovered shard gets no settings | 0 |

## Review

A model that had not written the code read the override, the broadcast, splits, the exchange of pages and the restart of lost deletions, and found no bug.
On real nodes with one killed, 100 puts through a 0.3.0 proxy that had cached the bucket released nothing after the update. Recoveries were only read.
