# Cancelled feed reads blocked the HTTP calls of an `AsyncClient`

**Found by** an independent model-run test of the clients.

**Symptom.** After 256 cancelled reads with `wait_ms=60000`, a batch with a timeout of 10 s returned after 30.5 s, and its write was sent after the deadline.

**Cause.** A cancellation released the call's permit, but its thread kept waiting for the response. The wait for a thread had no timeout, and did not count toward the attempt's.

**Fix.** A waiting attempt notices its cancellation within 250 ms, and closes its connection. A call waits for a thread for half of its remaining time, and computes its timeout there.
That also ends the wait for such threads at the interpreter's exit. The Go client left cancelled reads running at the server too, and now cancels them.

**Tests.** `test_free_the_threads_of_cancelled_feed_reads`, `test_end_a_waiting_read_at_the_close` and `TestReleaseCancelledReadsAndLearnFromThem`.
