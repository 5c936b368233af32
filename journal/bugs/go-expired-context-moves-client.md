# One nearly expired context moved all calls of a Go client

**Found by** the model that made [one choice of endpoint](../one-endpoint-choice.md), by reading.

**Symptom.** A call with a few milliseconds left made the client leave a healthy endpoint, possibly for a hung one.

**Cause.** Every attempt that timed out counted against its endpoint, however short it was.

**Fix.** An attempt of under 25 ms counts only if the endpoint has served nothing for half of `AttemptTimeout`, and never ends the connection.

**Test.** `TestKeepAServingEndpointAfterAnAttemptWithAlmostNoTime`.
