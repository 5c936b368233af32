# Many hung endpoints in a row used up a Python call

**Found by** calculation after [the first health checks](python-returns-to-lost-zone.md#several-hung-endpoints-in-a-row), and then reproduced by a model-run test.

**Symptom.** New clients had 200 silent endpoints and one node. The first put of 19 of 20 ended in `outcome_unknown`. A client shuffles its endpoints,
so the loss of one zone in three rarely does this: it takes a client that reaches few of them.

**Cause.** Each timeout checked only the next eight endpoints, and a call has time for four attempts.

**Fix.** If all eight checks failed, the next timeout checks further groups of eight, one per 1/64 of the attempt, until one endpoint answers 200.
All 20 puts then succeeded, within 7.1 s.

**Cost.** Up to 256 threads and connections for 3 s, at most once in 30 s, and only after ten endpoints in a row have failed.

**Limits.** More than about 265 hung endpoints in a row still fail a call. With two of three zones silent, the probability of that order is below 10^-46.

**Tests.** `test_pass_a_zone_of_200_consecutive_hung_endpoints_in_one_call` and `test_scan_endpoints_once_per_probe_interval_while_all_hang`.
