# A waiting feed read stayed at a failed endpoint

**Found by** an independent model-run review of the clients' code.

**Symptom.** In Python and Go, `read_changes` with `wait_ms=60000` waited 62 s at an endpoint that was hung or cut off.

**Cause.** Only an attempt's timeout revealed a failure, and a node is rightly silent during the wait.

**Fix.** The client checks the endpoint's health during a long attempt, as part of its [one choice of endpoint](../one-endpoint-choice.md).

**Tests.** `test_move_a_waiting_read_only_to_a_healthy_endpoint`, `TestMoveAWaitingReadOnlyToAHealthyEndpoint` and `tools/failover`.
