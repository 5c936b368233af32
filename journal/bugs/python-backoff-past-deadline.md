# The Python client raised `ValueError` for a write with an unknown outcome

Found by an independent model-run test of the Python client under faults.

## How it showed

A put had timed out once, and the client's process was paused for 3 s during its backoff. The call raised
`ValueError: Timeout value out of range` instead of `OutcomeUnknown`, so the caller had no request ID to look up.
A batch also lost the results of its committed writes.

## Cause

The deadline was checked only before the backoff. The next attempt passed the negative remainder to `socket.create_connection`.

## Fix

The deadline is checked again after the backoff, and the call ends with the results that it has.

## Test

`test_keep_results_if_the_backoff_ends_after_the_deadline`.
