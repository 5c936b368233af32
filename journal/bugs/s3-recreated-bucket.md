# The S3 gateway used the versioning of a deleted bucket

Found by an independent model-run test of the clients.

## How it showed

The command line recreated a bucket with the other versioning. For 5 s, a delete of version `null` succeeded and left the
object, or hid a version behind a marker. Three versions of a key were all listed as `null`.

## Cause

The gateway cached the setting by name for 5 s, and only its own bucket changes ended that.

## Fix

Each request that needs the setting reads it, a put, a copy or a completion after its commit. A shorter lifetime would only have
narrowed the window, and no result of a write names its bucket.

A request that overlaps both the deletion and the creation can still use the other setting, if both fall between its two calls.

## Failed attempt

Reading the setting before the commit made a put fail at that read while nodes were paused, so `test_unknown_outcome_is_resolved`
never reached an unknown outcome. It also left a wider window: only a committed record keeps its bucket from being deleted.

## Cost

One `get_bucket` per request for an object, and two per copy. A part needs none. Without the controller, each takes 500 ms,
where [one in 5 s did](s3-needs-controller.md).

## Test

`test_versioning_follows_recreation_by_another_process`.
