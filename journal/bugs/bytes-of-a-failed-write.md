# The manual told applications to delete bytes that a record could reference

Found by reading, in an independent model-run review of the promises.

## How it showed

The object model said to delete uploaded bytes "after a definitive error". If a put commits, its response is lost, and
its repetition gets `request_expired`, `insufficient_storage` or `permission_denied`, that deletes committed bytes.

## Cause

An error describes one attempt. The sentence treated it as the outcome of the write.

## Fix

The object model now lists exactly when deletion is safe, and the clients' pages link to it. The list also covers
completions and relocations, whose failures do not release the parts or the kept locations.

The clients were read for the same mistake, and have none. The Rust and Python clients turn every unrecorded error after
an ambiguous attempt into `outcome_unknown`. The Go example and the S3 gateway use each request ID and blob in one call.
Only the docstring of the Python `Error` claimed too much.

## Cost

None.

## Test

`test_claim_no_effect_only_when_every_attempt_is_decided` and `test_unknown_outcome_is_resolved` already covered the
clients.
