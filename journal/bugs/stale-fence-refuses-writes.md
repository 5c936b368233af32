# A recovered shard refused a bucket's writes until the upgrade

An independent model-run review found it together with [the refused reads](stale-fence-refuses-reads.md).

- **Symptom.** At cluster version 5, a deletion fenced a bucket and ended with `bucket_not_empty`. The shard was then recovered from a voter that had the
  fence but not its end. It refused the bucket's writes until `admin upgrade`.
- **Cause.** Only a reconciliation repeated a lost end, and version 5 has none.
- **Fix.** At that version, `admin recover` repeats the end of each bucket's latest attempt, if the catalog has it as finished. That is a request of 0.2.0, and equals
  a delayed copy, so it cannot remove the fence of a later attempt. The command warns if a shard does not answer, and a repetition sends the requests again.
- **Cost.** One listing of the catalog, and one request for each stripe of such a bucket, for at most 30 s. No format changed.
- **Related.** A recovery of the controller can [lose a whole attempt](lost-deletion-keeps-fence.md).
- **Test.** `remove_fence_of_aborted_deletion_after_recovery_at_cluster_version_5`. It creates the survivor's state with the deletion's own requests.
