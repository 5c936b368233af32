# A failing `delete_bucket` blocked a whole bucket

**Found by** an independent model-run test of the object model. With one of 18 shards down, one call on a bucket with objects made the other 17 reject every put.

**Cause.** The deletion fenced all shards first, and decided only once all had answered.

**Fix.** It first asks every shard for an object, without a fence, and begins only if all report none. An attempt aborts at the first shard that is not empty.
The probe is a fence of attempt 0, which 0.2.0 ignores, so it needs no cluster version.

**Open.** A bucket that was empty at the probe stays fenced if a shard or the controller loses its quorum just afterwards, until that returns. The controller
cannot abort such an attempt after a timeout, because clients report every abort as `bucket_not_empty`.
`known_issue_keep_an_empty_bucket_fenced_while_a_shard_is_unavailable` shows it.

**Attempt.** The deleting task aborted once a shard had not answered its fence for 2 s, and that test passed. But another client that has joined the attempt then reports `bucket_not_empty` for an empty
bucket, as in `report_bucket_not_empty_when_another_client_aborted_the_requested_attempt`. New clients could probe again, but those of 0.2.0 join an attempt by reading the catalog, and would answer wrongly.
No abort helps while the controller is down: a fenced shard cannot tell whether the deletion has committed. It was undone.

**Cost.** One more round trip to each shard per deletion.

**Tests.** `fence_no_shard_of_a_bucket_with_an_object_or_an_unavailable_shard`, `abort_an_attempt_at_the_first_shard_with_an_object`,
`begin_an_attempt_when_the_nodes_do_not_support_probes`, `probe_for_objects_without_fencing`.
