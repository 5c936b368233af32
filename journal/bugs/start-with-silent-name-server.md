# Commands timed out while the first name server was silent

**Found by** the model-run test that found [the late lookups](client-resolves-names-late.md).

**Symptom.** Six nodes had host names, and the first server of `resolv.conf` was silent. 13 of 24 commands with the default timeout failed.

**Cause.** A new process needs two lookups in a row: its endpoints, then the nodes of the map. glibc waits 5 s for the first server in each.

**Fix.** If a name has no addresses yet and its lookup takes over 250 ms, a second thread repeats it with `_res.retrans` of 1 s, which is thread-local.
The first success counts. None of 24 commands then failed.

**Rejected.** A plain second lookup waits for the same server. A short timeout on the only lookup would fail where all servers are slow.
IP addresses in the map are wrong behind a split-horizon name server.

**Cost.** One more thread for each lookup of an unresolved name, and one more query if it is slow.

**Limits.** It needs glibc, and has no effect on a resolver in another process, such as `systemd-resolved`, which has its own failover.

**Tests.** `test_start_with_slow_resolver` and `use_only_success_of_hedged_lookup`.
