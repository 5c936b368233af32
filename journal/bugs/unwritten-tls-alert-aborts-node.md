# A client's invalid TLS record aborted a node

**Found by** an independent model-run test, before any release had the bug.

**Symptom.** A client with any valid certificate sends its `Hello` and an invalid record in one segment, and resets the connection. The node aborted at the third such connection, with "the stream was not flushed".

**Cause.** The read returned the `Hello`, and kept the error for the next one. The fatal alert could not be written after the reset, so it stayed in the stream's buffer. `into_parts` asserted an empty buffer before it returned that error.

**Fix.** It returns the error first.

**Test.** `return_the_read_error_from_into_parts_if_its_alert_is_unwritten`.
