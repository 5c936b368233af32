# Without the controller, the S3 gateway failed every get and put

**Found by** an independent model-run test of the clients. It answered 503 for all 13 keys that the HTTP API served.

**Cause.** The gateway reads a bucket's versioning every 5 s, and only the controller served `get_bucket`.

**Fix.** After 500 ms, `get_bucket` also takes the client's and a node's copy of the entry, and returns one whose ID a shard of the bucket still serves. A gateway that starts without the controller takes the same path.

**Rejected.** Keeping the gateway's expired setting: the bucket may have been recreated, and the setting decides what a delete of version `null` does.

**Failed attempt.** The confirming read first used a zero byte as its key. The scripted test passed, but real nodes confirmed nothing.

**Cost.** Without the controller, requests take 500 ms longer once every 5 s.

**Tests.** `get_bucket_without_controller_only_if_shard_confirms_it`, which fails without the fix.
