# The Python client could not change buckets with a long timeout

Found by an independent model-run test of the Python client under faults.

## How it showed

With `timeout_s=900`, `create_bucket` failed with `invalid_argument: timeout_ms is 900000`.

## Cause

A write that cannot be repeated gets the whole timeout in one attempt, and a node accepts at most 600 s.

## Fix

An attempt lasts at most 600 s.

## Test

`test_send_no_timeout_above_the_limit_of_a_node`.
