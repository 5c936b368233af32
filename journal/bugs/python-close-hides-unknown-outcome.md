# `Client.close()` turned an unknown outcome into `ValueError`

**Found by** an independent model-run test of the clients. A put whose client another thread closed raised `ValueError`, and committed.

**Cause.** The transports raised at the next attempt, past the request's record of earlier attempts. A batch lost its finished results too.

**Fix.** A closed transport returns `invalid_argument` as the attempt's result, as in `AsyncClient` and Go. Only a call that starts after the close raises `ValueError`.

**Elsewhere.** A gRPC channel that is closed during an attempt, and an executor that cannot start a thread, now also end the attempt with a result.

**Tests.** `test_report_an_unknown_outcome_for_a_write_in_its_backoff_at_the_close` and `test_return_a_result_for_each_streamed_request_at_the_close`.
