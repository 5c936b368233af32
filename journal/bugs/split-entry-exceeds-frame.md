# A split beside many buckets with rules stopped its shard

**Found by** an independent model-run test of storage. With 30,000 buckets with a rule and a split key of 1,000 bytes, the leader proposed 10.9 MB. Followers refused the frame for good.

**Cause.** The split copied one progress row per bucket, each with the split key, into one proposal.

**Fix.** The split copies only the rows of the child's buckets, seals full proposals, and stops at 8 MiB. A missing row only repeats a scan.

**Elsewhere.** The removal of progress rows now fills one proposal per tick. A descriptor with 100 rules in 1,024 stripes of one shard had 11 MB. Sealing between its rows would be wrong: after a leader change the repeated update would find nothing to do, and a later child would lack the descriptor. So the first proposal creates every row, and a new leader completes rows that differ. The other proposals hold one request, whose size the limits on locations bound, or a bounded page.

**Cost.** A child beyond the limit scans its remaining buckets once more.

**Tests.** `crates/objects/tests/proposal_sizes.rs`.
