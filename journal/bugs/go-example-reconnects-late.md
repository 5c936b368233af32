# The Go example failed calls long after its sidecar had returned

Found by an independent model-run review of the name resolution fixes, from a lead of the test of the clients.

## How it showed

The sidecar was down for 47 s. Two uploaders resumed 15 and 22 s after its restart.

## Cause

The example used gRPC's default delay between dials, which grows to 120 s.

## Fix

The delay is at most 1 s. In the same run, two fixed uploaders resumed after 1.3 and 1.4 s.

## Test

`TestKeepRedialingAnEndpointThatIsDown` in `go/retry_test.go`, since the example became a module.
