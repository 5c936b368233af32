# The Rust client needed 20 s to pass over two hung proxies

**Found by** an independent model-run test of the clients. It took an earlier restart of each of the three proxies.

**Cause.** All three [stayed suspect](restarted-proxy-ignored.md). Each call was sent to the same suspect, which causes no further failover.

**Fix.** A request for any endpoint is no longer sent to a suspect. The client pings three per round, in random order without repeats, and uses the first that answers. When one proxy or seed falls silent, the idle ones become suspect too, because trying them in turn took 2 s for each hung one.

**Wrong guess.** That the ordinary probe would do. It obeys the backoff for a silent network, which the repeated pings of hung peers keep extending, so the one live endpoint may never be pinged. The map's refresh had the same mistake, and uses the same rounds now.

**Failed attempt.** The first version did not let a pending connection be replaced for a call to any node. That lowered the success ratio of `keep_serving_when_machines_run_out_of_packets` from 0.88 to 0.79.

**Cost.** One more round trip after a reconnection. A client without any responsive endpoint sends three pings per round, 25 ms to 1 s apart.

**Tests.** `pass_over_hung_proxies_after_all_have_restarted` and `pass_over_many_hung_proxies_within_one_timeout`. Both fail without the fix. In `fetch_map_from_second_seed_when_first_is_silent`, the healthy seed ignored pings; it now answers them.
