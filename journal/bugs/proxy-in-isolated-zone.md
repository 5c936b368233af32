# A busy Rust client stayed with a proxy whose zone was cut off

**Found by** an independent model-run test of the clients. All puts failed from 10 to 30 s after the partition, and both proxies answered `/health` with 200.

**Cause.** A proxy was ready while any node answered a ping, although one zone serves nothing. The client counted the proxy's final error as a success of that proxy.

**Fix.** `Operation::Ping` reads an absent key: from the shard that answered last, and after a quarter of its timeout from eight random ones too. A rejection for overload counts as an answer, and so does a served native request. A proxy without one also rejects its callers' pings, which makes them repeat the calls in progress elsewhere. A client also leaves a proxy at which a call has timed out.

**Rejected.** Requiring nodes of two zones: a proxy that reaches one zone is served through relays. `RetryPolicy::Immediate` for the reads: it can select an entry zone, which postpones suspicion by 5 s.

**Cost.** Two reads per second and proxy. A proxy may answer a ping with `Overloaded`, which older clients take as any other answer. An idle proxy can be unready while only a small part of the shards is available.

**Tests.** `leave_proxy_at_which_operation_has_timed_out` and `repeat_calls_in_progress_when_proxy_reports_that_it_is_cut_off`, which fail without the fix; `fail_ping_unless_any_leader_answers`; and `serve_http_through_hung_zone_and_become_unready_without_nodes`, which now expects 503 with one node left.
