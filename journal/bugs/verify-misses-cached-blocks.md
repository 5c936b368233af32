# `admin verify` called a replica with a damaged block consistent

Found by an independent model-run test of the operator's tools.

## How it showed

After one verification, 64 bytes of a table were overwritten. The next one exited with 0, and only one after a restart
found the damage.

## Cause

The digest came from an ordinary scan, which reads the block cache and the page cache.

## Fix

After hashing a range, the replica also reads its blocks from the device, as the scrubber does. That replaces the
repeated scans that used to count the damaged ranges. Hashing from direct reads alone would miss a wrong cached page,
which is what clients read.

## Cost

A verification reads every block from the device, also cached ones, and uncached ones twice.

## Test

`find_damage_of_a_cached_block_by_scrubbing_its_span`.
