# `AsyncClient` could not dial while the default executor was busy

**Found by** an independent model-run test of the clients.

**Symptom.** After its node was killed, puts failed for 24 s, until the application's queue of blocking jobs had drained.

**Cause.** Each dial waited for its lookup through `asyncio.to_thread`, even for an IP address.

**Fix.** The dial polls the resolver's own thread from the event loop.

**Tests.** `test_dial_while_the_default_executor_is_busy`.
