# Bucket changes of the Python client never left a silent endpoint

Found by an independent model-run test of the clients.

## How it showed

With an endpoint that drops connection attempts, as a lost zone does, `create_bucket` failed after `timeout_s` without
trying another.

## Cause

A bucket change cannot be repeated, so its one attempt got the whole timeout. That included the connection attempt,
during which nothing has been sent.

## Fix

Connecting is limited by `attempt_timeout_s`. A change that was sent on an open connection still ends as
`OutcomeUnknown`, because it may have run.

## Cost

None.

## Test

`test_limit_the_connection_attempt_of_a_bucket_change`.
