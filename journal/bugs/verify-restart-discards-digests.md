# A verification that restarted just before its timeout discarded its digests

**Found by** the simulator, with seed 1287 at `859b08b`.

**Symptom.** `VerifyShard` returned `retry_later` although its shard served throughout. `admin verify` would list no replica, and report digests that differ as incomplete.

**Cause.** One voter passed the verification's entry by a snapshot, so the client polled for its digest until the timeout. 6 ms before that, a move removed the voter, and the client
[restarted the verification](verify-during-move-times-out.md). The restart timed out, and its error replaced the digests.

**Fix.** A restart that ends in `retry_later` returns the earlier digests ([`verification.rs`](../../crates/client/src/tasks/verification.rs)).

**What remains.** A voter that passes the entry by a snapshot still gives no digest, and the result is incomplete at the timeout. Its status does not tell that from a scan in progress.
A restart that succeeds just before the timeout returns no digests.

**Test.** `report_earlier_digests_when_restart_of_verification_times_out`.
