# The Python client kept an address that rejected every attempt at once

**Found by** an independent model-run test of the clients.

**Symptom.** One name had three proxies. One was cut off, and another caller's batches filled it. In 2 of 3 runs, the client's batches failed there until the run ended, after 23.8 s.

**Cause.** Only a slow failure changed the address, and a full proxy rejects at once.

**Fix.** The client also leaves an address after 2 s of nothing but rejections. It does not demote it, so an overload does not [send it back to a lost zone](python-returns-to-lost-zone.md).
In four runs of the reproducing script, the longest time without a success was then 5.1 s.

**Cost.** While all addresses reject, the client reconnects every 2 s. If all others are demoted, it tries them again every 30 s.

**Test.** `test_leave_an_address_that_rejects_every_attempt_but_not_for_a_demoted_one`.

**Replaced.** The Python client now has [one peer per address](../client-peers.md#the-python-clients), which removed the rules on this page. `python/tests/test_endpoint_selection.py` has today's tests.
