# Unread native responses ended a proxy

**Found by** a model-run audit of the journal. [stalled-connections-deny-reads.md](stalled-connections-deny-reads.md) had left it open.

**Symptom.** 100 native connections each sent 200 gets of a 66 KB record, and read nothing. The proxy grew to 535 MiB, and the kernel killed it in a cgroup of 256 MiB.

**Cause.** Each connection could hold 4 MiB, and nothing limited their sum.

**Fix** ([`frame_writer.rs`](../../crates/transport/src/frame_writer.rs)). The queues share a budget of a sixteenth of the memory limit. Beyond it, a connection takes a response only while it has less than 16 KiB
unsent, so callers that read are still served. Beyond twice the budget, every read of over 16 KiB gets `retry_later`. Answers to writes are never refused.

**Result.** In the same cgroup the proxy peaked at 108 MiB, and served 100 of another caller's 100 gets of that record.

**Cost.** Enough stalled connections deny large reads to the others until they are [closed](stalled-callers-deny-proxy-reads.md). The budget has no upper bound, so a proxy with much memory behaves as before.

**Tests.** `bound_the_unwritten_bytes_of_all_queues_of_a_budget`, `release_the_budget_of_written_frames`.
