# An outage used up garbage's grace period

Found by a model's review of the rules that read a clock, and shown on the state machine, not on real processes.

Garbage is dated when its write is evaluated, but readers get its locations until the write commits. A leader that lost its
quorum and resumed in the same term counted the whole outage as age. After one as long as the grace period, it listed bytes
that a reader could have been given a moment earlier.

The shard's time now stops one second after its oldest unapplied change. That still left the period up to a second short,
so an age now counts from one second after the evaluation. Stopping the time at once would freeze it in a busy shard. The cost is that slow commits retain garbage
and outcomes longer, and that garbage is listed up to a second later.

Tests: `exclude_the_wait_for_a_quorum_from_the_grace_period` and `start_the_grace_period_no_earlier_than_the_commit` failed before.
