# Calls and shards starved in the client

Both were noted during the project's own overload measurements.

**Retry tokens.** Calls polled for a token at random times, and a newly rejected call could take one first. Of 50 rejected calls,
some sent 3 requests while others sent 8. Calls now queue for tokens, and keep their position across attempts. A call with a
short timeout fails at once while others wait. Test: `grant_retry_tokens_in_order`.

**The window.** It rejected whatever arrived while it was full. A caller that sends to 12 shards in the same order each second got
nothing through to the last four in 30 s. A shard that has had only rejections for 2 s now replaces the next waiting call, which
gets `retry_later` instead. A separate queue for such shards was not built, because one bucket with many shards could fill it.
Test: `admit_every_shard_of_a_periodic_burst_under_congestion`.

Both tests failed before. A client whose window passes three requests per second still needs 16 s to reach 48 shards.
