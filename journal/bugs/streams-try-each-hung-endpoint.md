# Streams spent an attempt on every hung endpoint

**Found by** an independent model-run test of the clients.

**Symptom.** With nine of ten proxies paused, 41 of 72 puts through `stream_requests` timed out, and none over HTTP. The asyncio and Go clients had the same documented limit.

**Cause.** Only Python's HTTP transport checked the health of further endpoints, and each transport had a choice of its own.

**Fix.** Python's transports share [one choice of endpoint](../one-endpoint-choice.md), and Go has the same checks.

**Tests.** `test_pass_many_hung_endpoints_on_a_stream` and `TestPassManyHungEndpointsInThreeAttempts`.
