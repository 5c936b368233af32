# `zonemeta changes` ended early, and exited with 0

**Found by** two independent model-run tests: behind 1.2 GB of another bucket's changes it printed nothing, and with the caller's clock 30 s behind it printed 1,000 of 5,000 changes.

**Cause.** It ended at any empty page, or once `resolved_time` had passed the local clock.

**Fix.** It asks every shard for its applied stamp, with a read that starts in the far future, and ends once the cursor has reached each.

**Rejected.** One end time from the cluster. The shards' commit clocks differ, by hours after a corrected jump, so it would omit changes or wait that long.

**Elsewhere.** The wait of an HTTP or gRPC `read_changes` ended at the limit of a shard's scan, and the page was then empty before `wait_ms`. A read with `max_changes` 0 now ends only at a selected change.

**Tests.** `reach_the_end_cursor_only_after_the_last_change` and `advance_a_read_without_changes_to_the_next_change`.
