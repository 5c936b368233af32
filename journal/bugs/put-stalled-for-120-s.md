# One put stalled for 120 s

**Unexplained.** The list of known bugs at 0.2.0 names it, but neither the journal nor the history of the repository describes the run, so it could not be repeated.

120 s is the timeout of the benchmark's preload and audit. Two causes that are now fixed could keep a put waiting for all of such a timeout:
[tokens granted in no order](starved-client-calls.md) and [a key's unbounded queue](hot-key-overload.md). Which of them applied, if any, is unknown.

**No call outlives its timeout.** By reading, each phase of a call and each wait of an operation has a timer at or before the deadline.
`finish_every_operation_by_its_timeout_whatever_the_nodes_answer` checks that for puts, gets, listings, outcome lookups and `status`, with and without a proxy, against 300 random
sequences of silence, resets, redirects and rejections. It passed without a change.

A later audit found [waits outside the deadline](calls-outlive-their-timeout.md) in the Python client. Its name resolution could block a put for minutes, but nothing shows that this run used it.
