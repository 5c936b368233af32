# A restored bucket denied a write whose request ID was ahead of the clocks

**Found by** an independent model-run test. **Partly open.**

**Symptom.** A caller's clock was 15 s ahead, which is allowed. A restore and an import copied its writes within that time, and then answered `not_committed` for 10 of 10. An application deletes the bytes on that answer.

**Cause.** Both [expired the IDs](restored-cluster-denies-committed-writes.md) only up to the target's present.

**Fix.** A shard keeps the time of its latest request ID, in its machine state while that is in the future. A backup and an export record the highest, and at least the source's present.
The command waits at its end until the target's clock has passed that time, and then expires the IDs up to it. With correct clocks it neither waits nor sends a request.

**Cost.** A wait of up to five minutes, after which the target's own IDs from before that time are expired. An export asks each of its shards once more. A time over five minutes ahead, as after a large step of a cluster's clocks, gets a warning instead.
An export or a backup from before cluster version 8 lacks the IDs.

**What remains.** `import_object` gets neither the ID nor that time. Take a source's write and a new write to the target, with the same future ID, key and content: the target sees the same requests, but must refuse the first and execute the second.

| Option | Why not |
|---|---|
| Expire the key's IDs up to five minutes after its import | The key would take no write for that long |
| Do that only for lookups | A repeated put would still fail its condition, which also permits the deletion of the bytes |
| List each version's ID, and import it | A noncurrent version and a relocation keep no ID in their rows for that, and a caller can omit the field. Not tried |

**Tests.** `expire_a_request_id_of_the_source_that_is_ahead_of_the_clocks`, `report_a_future_request_id_in_the_watermark_of_the_next_leader` and `known_issue_deny_a_request_id_that_is_ahead_of_its_import_object`.
