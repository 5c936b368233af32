# A momentary read error made a node abandon an intact disk

Found by an independent model-run test of the core.

## How it showed

Three nodes restarted, and on each the first three reads of the manifest returned `EIO`. Each took a new disk ID. No key
was readable again, although no stored byte was wrong.

## Cause

Loading the manifest turned a failed read into a failed checksum. A checksum fails on one disk and stays failed, but
read errors can pass, and can hit all voters at once.

## Fix

A read error is no corruption. The start is repeated each second, and the node abandons its disk only after 5 s, and
only if `get_status` shows that its peers can rebuild every replica. Without that, an empty disk would restore no
quorum, so waiting costs nothing.

A fixed number of retries was rejected, because a longer outage of shared storage would still erase every copy.

## Cost

A node with a lasting read error stays down while a zone is down, or if none of its `[[nodes]]` runs any more. Emptying
its data directory overrides that.

## Test

`report_unreadable_manifest_as_read_error_and_not_as_corruption` and
`abandon_unreadable_disk_only_beside_two_live_voters_and_a_leader`.
