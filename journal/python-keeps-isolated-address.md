# The Python client kept its connections to an address in a zone that was cut off

**Found by** an independent model-run test of the clients.

**Symptom.** One name with rotating answers stood for three proxies, and 24 threads shared a client. From 10 to 50 s after one zone was cut off from the others,
76 to 148 puts took over 1.5 s in each of three runs, and up to 10 failed. With the proxies listed by address, none did.

**Cause.** The isolated proxy answers `retry_later` near the end of an attempt. The client [left such an address](name-with-several-addresses.md) only if its
endpoint had served nothing meanwhile, and the name's other addresses kept serving.

**Fix.** The client records the latest service of each address, and leaves one that served nothing during a slow failure. No put was then slow in two runs.

**Cost.** An address whose only calls wait for an unavailable shard is left too, so its connections are opened again elsewhere.

**Test.** `test_leave_a_cut_off_address_while_another_address_serves`.
