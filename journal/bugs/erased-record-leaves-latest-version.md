# After a recovery erased a record, listings called an old version the latest

**Found by** an independent model-run test that recovered all shards and the controller from a damaged survivor. For 72 keys, `list_versions` had a version with `is_latest` while `get_object` was `no_such_key`. Some had been deleted.

**Cause.** The erased block had the record or the delete marker, and other blocks had the older versions. Listings took a key's first row for its latest.

**Fix.** Only a record or a delete marker is the latest, in listings, scans, gets with `include_delete_marker` and `if_latest_version`. Promoting the old version instead would revive a deleted key.

**Test.** `list_no_version_as_latest_whose_key_has_lost_its_record`.
