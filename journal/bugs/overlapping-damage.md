# Ranges that overlapped on all voters were not repaired, and made every node unready

Found by rerunning the case of [one bad sector](one-sector-disables-all-rows.md) after `/health` began to report damage.

## How it showed

The three lost blocks shared a few keys. No node could repair those, so all three answered `/health` with 503 for good,
while they served every record. A load balancer would have removed the whole cluster. Reading the repair showed that it
also left keys damaged that a peer had.

## Cause

A peer answered only with rows from the start of the requested range. If that start was damaged everywhere, the
remainder was never sent. Readiness did not distinguish a range that waits for repair from one that cannot be repaired.

## Fix

A peer sends the first part that it has. A range that every other voter has refused no longer counts against readiness:
replacing any of those disks loses nothing that is readable. It still counts in `zonemeta_damaged_ranges`, and keeps
abandoned data from being removed.

The shared keys stay unreadable, even if the three blocks held different rows. Taking the value on which two nodes agree
was considered and is unsafe. In one execution, nodes A and B lose blocks of unrelated keys and hold the latest value of
key k, whose last write C has lost. In another, A and B lose that last write, and C holds it. Each time two nodes agree
against one, and a row does not say which is newer, least of all an absent one. Replicas flush at about the same
entries, so the second execution is likely. Telling them apart would need log indexes per table, or parity.

## Cost

None.

## Test

`repair_all_but_the_range_that_every_voter_lacks_and_then_become_ready`.
