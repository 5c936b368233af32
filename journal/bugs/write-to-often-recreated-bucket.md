# Writes took one round trip per deleted bucket

**Found by** an independent model-run test of the object model. With 3,000 deleted buckets of a name, every write with a request ID and every outcome lookup timed out.

**Cause.** Any of those buckets may hold the ID's outcome, and the client asked them in turn.

**Fix.** From four buckets on, it sends the request to up to 512 at once, and continues at the oldest that does not answer `BucketDeleted`.
I first sent outcome lookups, which are smaller. In 3 of 400 simulated seeds, one fenced its own write in a bucket that a recovery had reopened.
Skipping buckets by the ID's time was rejected: the catalog has no field for a bucket's last request time, and its creation times depend on clocks.

**Other places.** `list_garbage` sent each entry through the later buckets in turn. It now asks many at once, and continues after the first that changes the entry.

**Cost.** The number of requests is still that of the deleted buckets.

**Tests.** `search_many_deleted_buckets_in_few_round_trips`, `filter_an_entry_through_many_later_buckets_in_few_round_trips`.
