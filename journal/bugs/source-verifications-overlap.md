# Overlapping verifications delayed the rebuild of an unreadable disk

**Found by** an independent model-run review of [the verification of sources](damaged-voters-count-as-sources.md), and shown on real processes.

**Symptom.** With direct reads limited to 3 MB/s, `admin verify` took 26 s and read 78 MB on a voter. For a node with an unreadable identity file, that voter
read 281 MB, and the verification took 89 s. The node's shards had two copies meanwhile.

**Cause.** The node repeated each verification after 5, 15 and 35 s and so on, even while its scans ran. A replica cancels no scan, so they shared its disk.

**Fix** ([`unreadable_disk.rs`](../../crates/node/src/unreadable_disk.rs)). A repetition waits until each source has reported the latest verification's digest, or that it has started
no scan. The same run takes 28 s and reads 82 MB.

**Cost.** A source that never reports postpones the repetition by 600 s. That includes a node of 0.2.0 that restarts during its scan.

**Test.** `repeat_verification_only_after_a_scan_ends_or_times_out`.
