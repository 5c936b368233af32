# Under overload, the Python client kept returning to a lost zone

Found by an independent model-run test of the clients.

## How it showed

One zone of six nodes hung, and the survivors were overloaded. From 10 to 45 s after the loss, 32 threads of one client
completed 351 and 563 puts in two runs, and 45 and 23 ended in `outcome_unknown`. A concurrent client that listed only the
survivors completed 1,079 and 1,369, with one `outcome_unknown`. Without overload, the two were equal.

## Cause

Every failure moved all threads to the next endpoint. One rejection left a live node at once, but only a timeout of 2.25 s left a
hung one, so the client spent most of its time in the lost zone. A late failure also moved it back to an endpoint that it had left.

## Fix

The client skips an endpoint that gave no response, or failed after half of an attempt's time, and served nothing meanwhile. It tries
the oldest such endpoint if no other remains, or if it has found none for 30 s. Only a failure of the current endpoint moves it.
In the same two runs, the fixed client completed 1,126 and 1,544 puts, with 0 and 2 `outcome_unknown`.

An expiry per endpoint was rejected: each of many lost endpoints would cost a timeout per period.

## Cost

While nodes reject requests, a lost zone still costs one timeout every 30 s.

## Test

`python/tests/test_endpoint_selection.py`.

## Several hung endpoints in a row

The client does not know the zones, and each hung endpoint cost one attempt, so five in a row used up a call's 10 s.
After a timeout, background threads now send `GET /health` to the eight endpoints after the next one. If the next attempt times out too,
the client prefers those without a failed check. That costs up to eight threads and connections per timeout of the current endpoint.
About 18 hung endpoints in a row [still used up a call](python-many-hung-endpoints.md). Shorter attempts were rejected: they would fail calls that wait for an election.
The test is `test_pass_five_consecutive_hung_endpoints_in_one_call`.
