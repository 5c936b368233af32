# A node that restarted itself after SIGTERM kept running

**Found by** an independent model-run review of [another fix](error-preempts-restart.md), on real processes.

**Symptom.** A node got SIGTERM just after its start on a rolled-back disk. In 11 of 20 starts it logged `stopping on a signal`, abandoned the disk, and served again.
By reading, a disk that becomes full or corrupt during the 8 s of a drain had the same effect. No data was lost.

**Cause.** Only the old program knew of the signal, and `execve` replaced it.

**Fix** ([`process.rs`](../../crates/server/src/lifecycle/process.rs)). The signal handler sets a flag. Before `execve`, the node restores the default action of both signals, and exits with 0 if the flag is set.
The abandonment is durable by then, so the next start rebuilds.

**Cost.** `signal-hook-registry`, which tokio already uses, is a direct dependency.

**Test.** `exit_instead_of_restarting_after_a_signal`.
