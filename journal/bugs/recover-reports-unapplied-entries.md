# A recovery reported entries that its survivor could not apply

**Found by** an independent model-run review of [the quarantine](recover-ignores-quarantine.md).

**Symptom.** The survivor stopped at an undecodable or inapplicable entry. The command printed the commit index as kept, so the acknowledged writes after that entry were lost without a report.
It also preferred that survivor, for its longer log, to a replica that could apply more.

**Cause.** An inspection described the log, and not how much of it can be applied.

**Fix.** It now reports the entry before the first that the replica cannot apply, using the check of the apply loop. The planner chooses the survivor and the index by that, also with `--include-unconfirmed`.
The later entries are counted, and written to `superseded/`. The survivor refuses an order beyond that entry.

**Rejected.** Skipping the entry. The later ones hold rows and counters that were computed from its result.

**Tests.** `plan_no_entry_that_the_survivor_cannot_apply` and `prefer_survivor_that_can_apply_more_entries`. No known input produces such an entry, so the first alters one in transit.
