# A recovered shard refused a bucket's reads until the upgrade

An independent model-run review of [the fix that hides reappeared records](deletion-removes-reappeared-record.md) found it by reading, and showed it on six nodes.

- **Symptom.** At cluster version 5, a deletion fenced a bucket and ended with `bucket_not_empty`. The shard was then recovered from a voter that had the
  fence but not its end. Every get of the bucket failed with `retry_later`, in 2 of 2 runs, and none did if the voter had the end.
- **Cause.** A recovered shard refused reads behind any fence. Only a reconciliation repeats a lost end, and version 5 has none.
- **Fix.** It refuses them only once it is reconciled. At version 6, it serves nothing before that, so its answers are unchanged. At version 5, the rule protected
  nothing: a survivor with the fence has every delete before it, and one without the fence serves the reappeared record anyway.
- **Related.** That fence also [blocked the bucket's writes](stale-fence-refuses-writes.md).
- **Test.** `serve_reads_behind_stale_fence_before_version_6`.
