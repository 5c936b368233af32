# Outages beside two failures that remain

Each of these was examined for a fix after [tail starts](tail-starts.md) and [prepared splits](prepared-splits.md). None was changed.

| Outage | Is waiting the only safe answer? |
|---|---|
| Two voters are down, and the shard has no standbys: a node fails within 5 s before a zone, or 30 s after it | Once both are down, yes. In one execution they committed a write that the third voter lacks, and in another they did not. The reachable nodes have the same state in both, so any answer is wrong in one. The length of the window is a choice: standbys after every short failure would cost each restart a dozen commits per shard. A window remains at any delay, because adding them needs a commit after the first failure |
| Two voters' flushes hang before standbys exist | In the end, yes. A write needs a second zone, and those nodes can release no log and no memory. They refuse at a fixed pressure, so a later limit would only postpone that. Standbys could be added while their logs still work, but only for one of the two. That was not built |
| One voter is live, and its standbys reach their disk limit | Yes, once the disk is full. Each write must stay in a second zone until a second voter has it. The limit of a quarter keeps the space for the rebuild that ends the wait |
| One voter is live, and has a damaged block | Yes, for a complete rebuild: no reachable node has those rows. Other keys stay writable |
| A link drops only large packets | No. Padded probes would detect it on an idle shard. They were not built. The shard has two working voters meanwhile |
| The leader's zone is lost during a promotion with standbys, and the [source has dropped the entries](bugs/move-source-keeps-only-entries.md) that the target lacks | No. The source has the rows, and could send a snapshot without leading. That was not built |
| A graceful stop while every sync takes 700 ms delays writes by up to 5.5 s | No, and it is within the 10 s. Four steps take up to two syncs each: the writes in progress, the vote, the new leader's first entry, and the write. Skipping the first would end those writes as `outcome_unknown`. Overlapping the last two needs a leader that evaluates writes before it has applied its log. Neither was built |
