# Garbage holds

**Problem.** An export left no state in its source. A collector could delete its bytes one grace period after its start, and the import still exited with 0.
An independent model-run test of 0.3.0 restored 2 of 3 records with collected bytes, without any fault. A model-run trial as a user found the same for 2,699 of 90,000 objects with `--restore-deleted`.

## Who ends a hold

| Option | Result |
|---|---|
| Raise the grace period during an export | `min_age_ms` overrides it, and it also delays garbage from before the export |
| The client writes a hold with an expiry to each shard | Every renewal needs every shard. A hold can expire in one shard and live in another. A recovered shard has nobody to ask |
| **The controller owns the holds, and each shard stamps only the start** | Chosen. Expiry and renewal are ordered in one log, so "an expired hold cannot be renewed" is one comparison. A renewal is one request. A shard that hears nothing keeps holding |

A creation or an end costs one request, one log entry and one report per shard. The controller sends at most 2,048 per second, so 9,600 shards need five seconds; that is computed, not measured.
A hold on named buckets waits only for their shards. The policy is a row, not machine state, which every put would carry.

A hold expires only when the controller's leaders have counted its duration on their monotonic clocks, and the median wall clock has passed `expires_at`. The first alone fails with a fast clock, and the second with a step.
The export records the earlier of `expires_at` and its own clock's value. The import uses the later of its own clock and the target's.

## Safety argument

A shard stamps the start in the entry that commits the hold, and reports it once that is applied. The export reads only after all reports. A write that releases a location which the export has read therefore follows the stamp in the log.
Shard time never decreases along the log, so its garbage row is at or after the start. One filter decides whether a row is listed, and a row that is not listed is also subtracted from the key's older rows and from those of deleted buckets.

Each report carries the shard's descriptor. A child that split off before the stamp thus enters the controller's map and must report too. A later child inherits the row.

## Recovery

A recovered shard may have lost a stamp, or its time. Its row has the era in which it was written, so it lists no garbage until the controller has sent the policy again. Every hold then starts at 0.

A recovered controller may have lost creations, renewals and releases.

| Option | Result |
|---|---|
| Adopt the holds that the shards report | Wrong if zone c was down during the export, and a and b are destroyed: no survivor knows the hold, and that export is the only copy of the lost writes |
| **Assume the longest hold that can have been lost** | Chosen. It is why a duration is limited to 35 days |

That `recovery` hold starts at 0 in a recovered shard. In any other it takes over the start of the holds that the controller no longer knows, so it usually holds nothing there.
Known holds restart their duration, which covers a lost renewal because a hold's duration never changes. They cannot be renewed, because their release may be lost.
The cost is that recovered shards free no bytes for 35 days, unless the operator releases the hold. An alert says so.

## Recreated buckets

The first design scoped a hold by bucket ID. But a deleted bucket that is restored from the export references the same bytes under a new ID, and would have released them unheld. Shards do not know names.
Holding all later buckets would stop the collection of unrelated ones. Reserving the next ID fails, because a reconciliation takes an unused ID for a lost bucket.
So the creation of a held name waits until every shard holds all future IDs, and the next tick narrows the hold. It needs every shard, and the alternative would be a window.

## Limits

- An import into another cluster cannot see an early release. That is what `--accept-data-loss` accepts.
- A pipe shows its `end` line last, so the check at the start uses the header's time, which is earlier by the export's duration.
- A hold's start does not move. To advance it, create a second hold, narrow the backup's record, and release the first.

## Review

A model that had not written the code read both paths that list garbage, splits, leader changes, recoveries, the upgrade, the retention periods, the export and the import. It found no early release.
On three real nodes, a hold kept its garbage across five splits, the bucket's deletion and restore, and a killed node, with `min_age_ms` 0 through a proxy of 0.3.0.
After its release, an import and `--resume` were refused. Recoveries and wrong clocks were only read.
