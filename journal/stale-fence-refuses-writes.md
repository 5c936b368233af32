# A recovered shard refused a bucket's writes until the upgrade

An independent model-run review found it together with [the refused reads](stale-fence-refuses-reads.md).

- **Symptom.** At cluster version 5, a deletion fenced a bucket and ended with `bucket_not_empty`. The shard was then recovered from a voter that had the
  fence but not its end. It refused the bucket's writes until `admin upgrade`.
- **Cause.** Only a reconciliation repeated a lost end, and version 5 has none.
- **Fix.** At that version, `admin recover` repeats the end of each bucket's latest attempt, if the catalog has it as finished. That is a request of 0.2.0, and equals
  a delayed copy, so it cannot remove the fence of a later attempt. The command warns if a shard does not answer, and a repetition sends the requests again.
- **Cost.** One listing of the catalog, and one request for each stripe of such a bucket, for at most 30 s. No format changed.
- **Open.** A recovery of the controller at version 5 can lose a whole attempt that had fenced shards. Those fences stay until the upgrade. Sending the end of the next
  attempt would remove them, but a client can begin that attempt at the same time: a shard would report itself empty, be reopened, and acknowledge a put that the deletion then
  hides. Beginning an attempt in order to abort it fails too, because the controller resumes it after 2 s, and would delete an empty bucket. Neither was built.
- **Tests.** `remove_fence_of_aborted_deletion_after_recovery_at_cluster_version_5` and `known_issue_keep_fence_of_lost_deletion_at_cluster_version_5`.
  Both create the survivor's state with the deletion's own requests.
