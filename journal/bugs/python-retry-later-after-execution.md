# The Python client reported an executed acknowledgement as not executed

Found by an independent model-run test of the clients.

## How it showed

Through a proxy that dropped responses, `acknowledge_garbage` raised `RetryLater`, and the entries were gone.

## Cause

The operation is idempotent, so the client handled it as a read, whose lost response becomes `retry_later`.

## Fix

It is now a write that may be repeated, and ends as `OutcomeUnknown`. `get_outcome` stays a read, as in the HTTP API:
the fence that it may have set changes no record, and its repetition reports it.

## Cost

None.

## Test

`test_report_an_unanswered_acknowledgement_as_unknown`.
