# `admin verify` omitted shards that were split off during its pass

An independent model-run test of the operator's tools found it by reading, and showed it on three nodes.

- **Symptom.** The command printed "13 of 13 shards are consistent" and exited with 0 beside a damaged block. A second run reported shard 13 as damaged.
- **Cause.** It listed the shards once. A shard that split before its turn was verified only for the range that it kept.
- **Fix.** The command lists the shards again after each pass, until it finds no new one. That costs one more `status`, and verifies a child
  again if its parent split after its turn.
- **Test.** `visit_shards_that_are_split_off_during_a_verification`.
