# A backoff ended calls up to 2 s before their timeout

**Found by** a model that read the retry code for another fix.

**Symptom.** A Python or Go call gave up with a fifth of its default timeout left, so it could miss a recovery.

**Cause.** The call ended if its next backoff, of up to 2 s, passed the deadline.

**Fix.** While 400 ms and twice the server's hint remain, a backoff takes at most half of the remaining time. A call that fails throughout makes about three more attempts.

**Tests.** `test_repeat_a_request_until_shortly_before_its_timeout` and `TestRepeatACallUntilShortlyBeforeItsTimeout`.
