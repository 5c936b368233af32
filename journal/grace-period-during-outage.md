# An outage used up garbage's grace period

Found by a model's review of the rules that read a clock, and shown on the state machine, not on real processes.

Garbage is dated when its write is evaluated, but readers get its locations until the write commits. A leader that lost its
quorum and resumed in the same term counted the whole outage as age. After one as long as the grace period, it listed bytes
that a reader could have been given a moment earlier.

The shard's time now stops one second after its oldest unapplied change, so the period is at most that much shorter than
from the commit. Stopping it at once would freeze the time of a busy shard. The cost is that slow commits retain garbage
and outcomes longer.

Test: `exclude_the_wait_for_a_quorum_from_the_grace_period` failed before.
