# A node with a rolled-back disk sometimes exited instead of restarting

**Found by** an independent model-run test of the core, on real processes.

**Symptom.** In 3 of 1,100 starts on a rolled-back disk, the node exited with 1 and `cannot start thread worker-1: Resource temporarily unavailable`. No data was lost, and the next start rebuilt it.

**Cause.** The liveness thread can abandon the disk while the main thread still starts others. Linux fails `clone` with `EAGAIN` during another thread's `execve`, and the exit for that error came first.

**Fix** ([`process.rs`](../../crates/server/src/lifecycle/process.rs)). Once a restart is requested, a thread that fails logs its error and waits. Only a failed `execve` still exits.
A panic waits likewise, for at most 2 s, because tokio panics if it cannot start a thread.

**Cost.** None. An error that lasts ends the new process.

**Test.** `restart_although_a_thread_fails_after_the_request`.
