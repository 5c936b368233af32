# An idle cluster kept splitting off empty shards

**Found by** an independent model-run test of the limits. 20 keys that each exceeded the shard size limit became about 400 shards in a minute.

**Cause.** A size estimate counts every block that a range touches, so an empty range beside large records seemed to hold over a tenth of the shard.

**Fix.** The leader reads each side, and accepts a position only if both have 4 KiB of rows, or 1% of a smaller shard. One row would not do, because
a split itself writes rows at the child's start.

**Elsewhere.** The split of an indivisible shard stayed in the plan forever. It now leaves the plan after 10 s without effect, and is tried once a minute.

**Result.** In one run, the splits ended at 18 shards.

**Cost.** A split that something else has blocked for 10 s can be a minute late. Reported sizes still count a shared block on both sides.

**Tests.** `split_no_empty_range_off_a_key_whose_blocks_it_touches`, `end_the_plan_for_an_indivisible_shard_and_try_its_split_once_a_minute`.
