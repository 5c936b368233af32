# The Python client took a load balancer's error for a result

Found by reading, in an independent model-run test of the clients.

## How it showed

Against a mock, status 504 with `{"message": "Endpoint request timed out"}` made `delete_bucket` return success. With
`{"error": {"code": "GatewayTimeout", ...}}` it raised a plain `Error`, which promises that the write had no effect.

## Cause

The client ignored the HTTP status, took any JSON without `error` for success, and took any code for a final one.

## Fix

Success needs status 200, an error needs one of the API's codes, and a batch needs one result per request. Everything
else counts as a lost response. Checking the status alone would have left the second case, which is the one that makes
an application delete committed bytes.

The Go example was read for the same mistake. It already treats a gRPC error without `zonemeta-error-code` as unknown.

## Cost

An error code that a later release adds reads as `outcome_unknown` in this client.

## Test

`test_take_a_foreign_response_for_a_lost_one`.
