# A blocked standard error stops a node

**Found by** an independent model-run review of leadership.

**Symptom.** Two of three nodes logged to full pipes, as when a log collector hangs. Once they had rebuilt the third, none of 12 shards accepted a write, and SIGTERM did not end a node.

**Cause.** Each thread wrote its own log lines, so a worker blocked at its next one. The signal thread logs before it drains.

**Fix.** One thread writes the log (`log_writer.rs`). A caller waits up to 1 s for its line, so that the last one precedes an exit. After a timeout, none waits until the queue has emptied.

**Rejected.** A writer that never waits: each exit, restart and abort would have to flush it.

**Cost.** Beyond 1,024 waiting lines, lines are dropped without notice. The message of a panic is still written directly, [with a timeout](panic-hangs-on-blocked-standard-error.md).

**Test.** `serve_and_stop_while_standard_error_is_blocked` fails without the fix.
