# The Python client kept its connections to an address in a zone that was cut off

**Found by** an independent model-run test of the clients.

**Symptom.** One name with rotating answers stood for three proxies, and 24 threads shared a client. From 10 to 50 s after one zone was cut off from the others,
76 to 148 puts took over 1.5 s in each of three runs, and up to 10 failed. With the proxies listed by address, none did.

**Cause.** The isolated proxy answers `retry_later` near the end of an attempt. The client [left such an address](name-with-several-addresses.md) only if its
endpoint had served nothing meanwhile, and the name's other addresses kept serving.

**Fix.** The client records the latest service of each address, and leaves one that served nothing during a slow failure. No put was then slow in two runs.

**Cost.** An address whose only calls wait for an unavailable shard is left too, so its connections are opened again elsewhere.

**Test.** `test_leave_a_cut_off_address_while_another_address_serves`.

## An address that reaches only some nodes

**Found by** a model-run repetition, with the Python client, of a test of the Rust client. The proxy at a name's first address reached one of six nodes.
From 10 to 40 s after the cut, 24 gets failed. With the proxies listed by address, none did.

**Cause.** That proxy kept serving other keys, so every retry reused a connection to it.

**Fix.** After a slow failure at an address that still serves, new attempts prefer another address that is not demoted. No get then failed in two runs.
Demoting it was rejected: an unavailable shard would demote all live addresses, and send calls back to a lost zone.

**Cost.** While a shard is unavailable, a name with several addresses reopens its connections once per attempt.

**Test.** `test_rotate_among_undemoted_addresses_that_serve_only_some_requests`.

## All other addresses are demoted

**Found by** an independent model-run review of that fix. After each of three proxies had restarted once, the same cut failed 68 gets in 20 s.

**Cause.** A demotion never ended while one address served, so no other address could replace it.

**Fix.** A slow failure that finds no other address ends the demotions that are at least 30 s old. No get then failed.

**Cost.** While a shard is unavailable and all other addresses are lost, calls dial those once in 30 s. For 30 s after its restart, a proxy replaces no other.

**Test.** `test_return_to_an_address_that_was_demoted_long_ago`.

**Replaced.** The Python client now has [one peer per address](../client-peers.md#the-python-clients), which removed the rules on this page. `python/tests/test_endpoint_selection.py` has today's tests.
