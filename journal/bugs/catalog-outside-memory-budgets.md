# The catalog was outside the memory budgets

**Found by** a model-run test of the limits, beside [the listings of buckets](bucket-listings-exceed-memory.md).

**Symptom.** 200,000 buckets took 150 MiB on each node, and 300 MiB on the controller's leader, in addition to the budgets of `memory_mib`.

**Cause.** Every node holds the whole catalog in memory, and no budget is charged for it.

**Fix.** The controller [limits the number of names](catalog-exceeds-memory-limit.md).
