# Commands ignored SIGINT and SIGTERM as a container's PID 1

**Found by** an independent model-run test that applied other projects' bug reports.

**Symptom.** A restore wrote another 199,461 keys after both signals.

**Cause.** The kernel discards a signal for PID 1 that has no handler, and only some commands installed one.

**Fix.** As PID 1, the program first installs a handler that exits with 128 plus the signal's number. It does nothing once a command has installed its own, so no list of commands can become outdated.

**Tests.** `test_stop_command_that_runs_as_pid_1`.
