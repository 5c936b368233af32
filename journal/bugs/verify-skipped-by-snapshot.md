# `admin verify` timed out when a voter passed its entry by a snapshot

**Found by** a model's diagnosis of simulator seeds.

**Symptom.** The command waited for its whole timeout, and reported a healthy shard as incomplete.

**Cause.** A replica computes its digest when it applies the verification's entry. A snapshot skips that entry, and a restart forgets the digest. The client could not tell either from a scan that is still running.

**Fix.** Until it starts a verification, a replica that has started or installed a snapshot reports a digest of log index 0. If such a replica has passed the entry, the client restarts the
verification, within the [same limit](verify-during-move-times-out.md) of four times. A client of 0.2.0 ignores that digest, and a replica of 0.2.0 does not send it.

**Rejected.** A restart after a delay would multiply the scans of a replica that is only slow.

**Cost.** Four more bytes per replica in a status reply. No format changed.

**Tests.** `restart_verification_once_a_replica_has_skipped_its_entry`, `report_no_started_verification_after_a_snapshot_has_passed_its_entry`.
