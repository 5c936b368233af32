# Bulk scans

Every bulk job had one cursor. A search for a volume cost 17 µs of node CPU per record, and more collectors were slower than one.
[The manual](../docs/api/partitions.md#speed) has the current figures. The rejected options below were reasoned about, not built.

| Question | Choice | Rejected |
|---|---|---|
| Lookup by volume | A filter on packed rows | An index, whose rows a split would have to move |
| A version changes its family during a scan | One order over all families, and one snapshot per page | A pass per family, which misses or repeats it |
| A reference moves within a key | A page ends inside a key only after reporting it | A strict work limit, under which either order of parts and versions misses one direction |
| Empty volumes | Garbage is the last section of each key, in the same snapshot | A second pass |
| Young garbage | Lower bounds on time per chunk, in the leader's memory | A stored index by time, which adds two row changes per entry |
| An idle shard's sweep | Purged rows refund the budget, up to 4,096 per tick | A higher fixed rate, which also speeds up passes that purge little |

A test first expected a new shard's first pass to read all garbage. It read none: no row is due within the grace period after the shard's time starts.

Not measured: data beyond memory, the effect on foreground latency, and the gain of each change by itself.
