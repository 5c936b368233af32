# One read-only query allocated 80 times its size

**Found by** an independent model-run test of the limits. Native `FilterGarbage` queries of 4 MiB, with 690,000 locations, took a node of 256 MiB to over 480 MiB.

**Cause.** Nothing limited the count, admission charged the encoded size, and `ExtentSet` allocated a map for each blob.

**Fix.** A query has at most 60,000 locations, and is charged for them and their set. The set is one map. The limit exceeds a record's,
because subtractions divide locations; the client withholds an entry above it.

**Other places.** A check after decoding comes 60 MB too late. Locations, parts, metadata and garbage IDs of all native requests are now decoded only up to one
element beyond their limit. The error then names that count, not the one that was sent.

**Cost.** No format changes. **Test.** `decode_an_oversized_request_in_bounded_memory_and_reject_it`.
