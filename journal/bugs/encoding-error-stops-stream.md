# One value that could not be encoded stopped an asyncio stream

**Found by** an independent model-run review of the clients' code.

**Symptom.** The other calls of the stream waited for their timeouts.

**Cause.** An exception other than `ValueError`, `TypeError` and `AttributeError` ended the task that sends requests.

**Fix.** Any exception of the encoding is that call's `invalid_argument`.

**Tests.** `test_keep_the_stream_when_a_value_cannot_be_encoded`.
