# 256 clients that listed 1,024 stripes all failed

**Found by** the project's own `scripts/check-memory --interface native`.

**Cause.** A page needs all of its scans. Each client sent 1,024 at once, and each rejected scan backed off by itself. All listings therefore got an equal
share of the nodes, which sufficed for none. The nodes' ranking of listings does not separate those with the same bucket and start.

**Fix.** A listing of over 32 stripes repeats its rejected scans itself, after a pause that is proportional to a factor that it draws once, and to the square
of the share of scans that it lacks. Listings with a low factor finish at any multiple of the capacity. Above 128 stripes, the scans leave in growing groups.

Successful listings of 256 callers, one run each, at a load average of 100 to 180 on 32 cores:

| Design | `list_objects` | With one key | `list_versions` | `list_uploads` |
|---|--:|--:|--:|--:|
| Before | 1 | 24 | 0 | 7 |
| Pauses alone | 0 | 26 | 0 | 0 |
| And groups | 39 | 140 | 0 | 0 |
| And pauses that shorten over all rounds | | | 0 | 12 |
| And a pause after a slow group (kept) | 36 | 82 | 8 | 5 |

Pauses alone passed the client test but not the real run: the first 262,144 scans waited in socket buffers for seconds, where no node rejects them.
The large records of `list_versions` caused hardly any rejection, only delay.

**Cost.** A listing of 1,024 stripes takes two more round trips, and one of 129 to 288 takes one more. A client that has measured a long round trip sends all scans at once.

**Not changed.** At three times the capacity, 12 to 25% of listings of 16 stripes succeeded, against a third of all operations. They are not starved. Two later runs of `overload-backoff.toml`
on three nodes of a busy machine reached only 1.5 and 1.8 times the capacity, because the generator lagged. 37 and 34% of listings succeeded, against 67 and 55% of other operations, and at least 25% in every second.

**Tests.** `finish_some_listings_at_any_multiple_of_the_capacity` finished 1 listing before, of the 48 that fit. `finish_lone_listing_that_exceeds_the_capacity` and
`send_scans_in_groups_only_on_a_short_round_trip` bound the cost.
