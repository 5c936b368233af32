# `admin recover` dropped buckets that the answering nodes had copied

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The controller's survivor had missed 14,000 creations. The recovery exited with 0, and 4,551 buckets were gone.

**Cause.** The planner truncated the copied entries to one request of 4 MiB. It also read only the copy with the highest version. That copy lacks a name that has changed again beyond its version, and the entries that other nodes have from peers.
A proposal's catalog version could also count the entries of later proposals, which the recovery then took for present.
Catalog pages were bounded by a count that ignored lifecycle rules, so one could exceed a frame.

**Fix.** The planner merges the later entries of every answering node. It sends those beyond the first page in `StageCatalogEntries`, and the survivor refuses an order unless it has them all.
[`paging.rs`](../../crates/protocol/src/paging.rs) ends a page by its encoded bytes, for these, for catalog pages, for pages of `list_buckets` and for both directions of the reconciliation.

**Remains.** At cluster version 6, a reconciliation cannot be paged, because 0.3.0 would end it at the first page. It now has only the deletions of the shard's own buckets.

**Cost.** Each answering node sends the entries that the survivor lacks. A page's entries are encoded once more to measure them.

**Tests.** `keep_copied_buckets_beyond_one_request_and_pause_their_rules`, `merge_the_copies_of_all_nodes`, `end_a_page_of_buckets_at_its_size_limit`, `commit_no_catalog_version_before_its_entry` and `count_lifecycle_rules_toward_the_size_of_a_catalog_page`.
