# While the controller was silent, every node downloaded a catalog page each second

**Found by** an independent model-run test. With 5,000 buckets and two voters of the controller paused, each idle node sent 275 kB/s instead of 1.

**Cause.** A node requested the next 1,000 entries from another node each second, without a version, and started again at the end. It also exchanged the whole registry in both directions.

**Fix.** Nodes compare digests of both first, and request only the entries above their own catalog version. Two registries that still differ afterwards are exchanged at most every 8 s. Before cluster version 8, only the catalog version applies.

**The same mistake elsewhere.** A catalog sync was repeated after 1 s without an answer, and then went to the controller for 30 s, so a burst of bucket creations could send every node there. A sync now ends with its real result. A slow relay passes on what it has, and a failed one is replaced within its group.

**Cost.** The group of a relay that hangs answers no query for 2 s instead of 1, or for 10 s while it fetches more than 16 changes. Clients ask other nodes meanwhile.

**Tests.** `exchange_no_equal_copies_while_the_controller_is_silent`, `repeat_no_outstanding_sync_and_replace_a_failed_relay_within_the_group`, `pass_on_the_entries_of_a_relay_whose_own_sync_is_late`.
