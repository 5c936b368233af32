# A recovery refused a shard with quarantined voters

**Found by** an independent model-run review of [the quarantine](diverged-shard-crashes-node.md), before its release. With two voters in quarantine, `admin recover` said that a quorum is reachable, although the manual names it as the remedy.
The review wrote the nodes' lists of panics itself, because no known input makes a replica panic.

**Cause.** An inspection did not show the quarantine. A quarantined replica also applies nothing, so as a survivor it omitted the entries that the command reported as kept.

**Fix.** The planner counts no quarantined replica as a voter or a candidate. A quarantined survivor writes its unapplied entries to `superseded/`, and then applies them.

**Tests.** `count_no_quarantined_replica_toward_quorum`, `apply_every_entry_of_quarantined_survivor`.

**Limits.** Like any recovery, this one omits unconfirmed entries: with the voters killed right after a batch, it left about 95 of 300 acknowledged puts in `superseded/`, and none with `--include-unconfirmed`.
The survivor [stops at an entry that it cannot apply](recover-reports-unapplied-entries.md).
