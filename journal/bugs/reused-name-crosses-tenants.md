# A reused bucket name gave two tenants each other's data

**Found by** an independent model-run test of the documented assumptions. A second one read the old tenant's changes with a saved partition.

**Symptom.** After a bucket was deleted and created again for another tenant, the old credential read and deleted the new records. The new one listed the old garbage, outcomes and changes.

**Cause.** A grant was a list of names, and several operations cover all buckets of a name.

**Fix.** The controller [binds](../../crates/controller/src/bucket_bindings.rs) each granted name to bucket IDs: the current bucket, or else the next one. A frontend passes the binding to its client with the operation, and the client checks it against the catalog entry that it uses.
The grants of 0.4.0 are bound to the existing buckets when a controller of this release loads them. A tenant also keeps its feed after its deleted bucket is purged, because the check no longer needs the catalog.

**Rejected.** Removing the name from every grant at the deletion. The old tenant would lose its own garbage and outcomes, and a server with a stale copy would admit it to the new bucket.
Skipping foreign buckets in an outcome lookup would answer `not_committed` for a committed write, so the lookup visits them and is denied if it finds the ID.

**Cost.** A credential needs `admin credential update --bucket` after its own bucket is recreated. Each operation of a limited credential has one more allocation. The stored grant has a new field, which 0.4.0 ignores.

**Tests.** `separate_the_tenants_of_a_reused_bucket_name`, `grant_a_later_bucket_of_a_name_only_when_the_name_is_granted_again` and `bind_a_grant_of_the_previous_release_to_the_existing_buckets`.
