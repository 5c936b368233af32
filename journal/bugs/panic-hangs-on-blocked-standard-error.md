# A panic hung the process while standard error was blocked

**Found by** a model-run review of [the log writer](blocked-standard-error.md).

**Symptom.** A thread panicked, and the process kept running without it, so no supervisor restarted it.

**Cause.** The panic hook wrote its message before it aborted, and that write waited for the full pipe.

**Fix.** The hook first wakes a thread that aborts the process after 2 s. That thread starts with the process, because a panic may be the result of a failure to start one.

**Cost.** A message or backtrace that takes over 2 s to write is cut off.

**Test.** `abort_after_panic_while_standard_error_is_blocked`.
