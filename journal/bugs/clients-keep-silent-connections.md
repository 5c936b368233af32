# Python and Go clients kept connections that the network had lost

**Found by** the model that made [one choice of endpoint](../one-endpoint-choice.md), by reading, and shown with a forwarder that drops the bytes of existing connections.

**Symptom.** A client with one endpoint, such as a load balancer, kept failing although a new connection would have worked.

| Transport | Cause | Fix |
|---|---|---|
| Streams of asyncio and Go | A stream was replaced after 1 s of silence, but each call of an idle client restarted that time. Shorter timeouts never reached it | The silence lasts until a response |
| HTTP | Each idle connection cost one more attempt | A timeout closes all idle connections to that address |
| `stream_requests` | Its channel was never replaced | An attempt without any response replaces it |
| A waiting read in Go | It moved only to another endpoint | It also moves to a new connection, if only that answers |

**Tests.** `test_replace_silent_connections_to_the_only_endpoint` and `TestReplaceASilentConnectionToTheOnlyEndpoint`.
