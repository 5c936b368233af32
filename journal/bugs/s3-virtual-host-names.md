# The refusal of virtual hosts covered the wrong names

Found by an independent model-run review of recent fixes.

## How it showed

Path-style requests to `s3.localhost` had become `NotImplemented`. A request to `BUCKET.localhost.localdomain`, which
systemd also resolves to loopback, still changed another bucket.

## Cause

The gateway refused exactly the names that end in `.localhost`.

## Fix

Both suffixes are refused, unless the subdomain is too short for a bucket's name. A longer path-style name such as
`gateway.localhost` stays refused. Looking the bucket up would not be safe: a put to a missing bucket would still change another.

## Test

`test_path_style_host_is_served` and `test_request_that_is_not_understood_changes_nothing`.
