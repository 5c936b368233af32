# A read that needed over 2 s never completed

**Found by** an independent model-run review of the clients' code.

**Symptom.** In Python and Go, such a read failed whatever the call's timeout.

**Cause.** Each attempt had the same timeout, and started the read from the beginning.

**Fix.** A read's attempt timeout doubles after each timeout. Health checks end the longer attempts at a failed endpoint. Gets on a stream keep the fixed timeout.

**Tests.** `test_finish_a_read_that_outlasts_an_attempt` and `TestFinishAReadThatOutlastsAnAttempt`.
