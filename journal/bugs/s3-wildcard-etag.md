# `DeleteObjects` refused the ETag `*`

**Found by** an independent model-run test of the clients, with boto3.

**Symptom.** An entry with the ETag `*` got `PreconditionFailed` although its key existed. `DeleteObject` accepted `If-Match: *`.

**Cause.** s3s decodes the XML element as an ETag, never as the wildcard, and the gateway compared it with the record's.

**Fix.** The gateway converts that value to the wildcard. It has no cost.

**Test.** `test_bulk_delete_with_wildcard_etag_requires_existing_key`.

The same test reported three other differences. None was changed.

| Report | Result |
|---|---|
| A head with a `Range` answers 200 | boto3's reference for `HeadObject` says that a satisfiable range affects only the `ContentLength` |
| Deleting a marker by its version omits `DeleteMarker` | The marker is deleted, but the outcome of that write does not say what it removed, and `get_version` cannot tell a marker from an absent version. A listing before each such delete can, but [made it depend on every stripe](s3-delete-marker-by-version.md) of the bucket. A stored outcome fixed it later |
| `rclone backend cleanup-hidden --s3-list-chunk 1` brings back deleted objects | rclone deletes while it lists. With 60 deleted keys, 12 came back. For each, rclone had deleted the marker before it received the next page, which correctly showed the previous version as the latest, so rclone kept it. With one page, none came back |
