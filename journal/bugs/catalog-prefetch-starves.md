# A congested client never finished loading the catalog

**Found by** an independent model-run test. With 5,000 buckets and a tenth of the needed egress, 21% of the calls of new clients timed out reading the catalog, for as long as the congestion lasted.

**Cause.** The prefetch waited for the window behind all lookups, which stayed queued for 10 s after their operations had ended. It almost always expired, and each page needed another successful lookup.

**Fix.** The prefetch is one call at a time, so it bypasses the window. It continues while lookups wait. A queued lookup is cancelled with its last operation.

**Not changed.** The prefetch ends at 25,000 cached buckets. Lookups of further ones share one turn at the window, because a turn for each name would let calls for missing buckets displace all others.

**Tests.** `fetch_all_pages_of_the_catalog_ahead_of_queued_lookups`, `send_no_queued_lookup_whose_operations_have_ended`.
