# A refused message with `call_id` 0 ended its stream

**Found by** an independent model-run test with the gRPC library for Python.

**Symptom.** A put of 5 MiB with `call_id` 0 got no response, and its stream ended with `INVALID_ARGUMENT`.

**Cause.** The server kept the first 16 bytes of a refused message, and ended the stream if they had no ID. Encoders omit a field that is 0.

**Fix.** It keeps both ends of the message, and takes the ID from before or after the request. Without one, the ID is 0.

**Rejected.** Taking every start without an ID for 0. An encoder may write the ID last, and call 0 would then get another call's error.

**Tests.** `answer_refused_call_zero_and_keep_the_stream`, `keep_an_id_that_follows_the_request_of_a_refused_message`.
