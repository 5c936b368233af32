# Garbage listings took a proxy beyond the memory that it charges

**Found by** a check of other places after [the same mistake in outcome searches](outcome-searches-exceed-memory.md).

**Symptom.** 64 native callers ran `list_garbage` on a recreated name. A proxy with two threads reached 330 MiB, and two thirds of the calls got `retry_later`.

**Cause.** A page started up to 4,000 filter calls of 2 KiB at once, but a listing is charged 500 KiB.

**Rejected.** With the full charge, a dozen listings would use up the 64 MiB that a thread shares with puts and gets. A fixed window of calls would take a page 20 round trips.

**Fix.** A listing has 256 KiB for its filter calls, and those of one client share 8 MiB more. The page ends with the last entry that fits.
The first entry always stays, and visits the later buckets in smaller groups.

| 64 callers for 12 s, one run each on a busy machine | Peak before; after | Failed calls | Listed entries |
|---|--:|--:|--:|
| 4 deleted buckets | 241; 67 MiB | 139; 0 | 191,600; 187,889 |
| 500 deleted buckets | 280; 59 MiB | 199; 0 | 847; 2,044 |
| 1 deleted bucket, 1,000 locations per entry | 691; 398 MiB | 63; 24 | 10,448; 4,940 |

**Cost.** Concurrent listings get shorter pages, and scan the omitted entries again. That halved the rate in the last row.

**Locations.** The last row shows that a proxy charged no native operation for the locations in its result, which can take 4 MiB per page. With [the pool](../memory-pool.md), a listing is charged for each reply that it keeps.

**Tests.** `keep_garbage_listings_of_recreated_bucket_within_charged_memory` and `list_every_entry_in_short_pages_while_other_listings_hold_the_shared_memory`.
In `charge_garbage_listings_for_the_locations_that_they_hold`, a client that admits 8 MiB held 40 MiB of locations before that.
