# A leader whose reads hang blocks a rebuild

**Found by** an independent model-run review of leadership.

**Symptom.** One of three nodes was wiped while the reads of another hung and no client read. After 60 s, the shards that the latter led still had two voters. The rebuild took 6 s without the hang.

**Cause.** Only the reads of requests counted towards a slow disk, and a snapshot that waits for its own read has no timeout.

**Fix.** A snapshot's read that is unfinished after 15 s, apart from pauses, counts as stalled reads. The leaders then move, and the other voter sends the snapshots.

**Rejected.** A timeout of the snapshot alone: the same leader would start the next one, and block another background thread.

**Cost.** A node whose background jobs wait that long for another reason also loses its leaders for a minute.

**Test.** `rebuild_voter_although_snapshot_reads_of_leader_hang` fails without the fix.
