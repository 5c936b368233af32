# `admin recover` saw a quorum that version 5 cannot use

**Found by** reading, in a model-run review.

**Symptom.** Before `admin upgrade`, a shard with [a returned voter that cannot lead](returned-voter-cannot-lead.md) has no leader. `admin recover` took it for electable, and so would have refused to help.

**Cause.** From version 6, the absent voter counts toward its own shared vote. The recovery's check adopted that rule for every version.

**Fix.** A replica that needs both standbys reports the shared vote without the absent voter, so the same check requires both. A node of 0.2.0 does not, and is refused as before.

**Test.** `report_both_standbys_as_needed_by_the_absent_voter_before_version_6`. It checks the report; no test runs the command in this state.
