# A voter applied a split that its leader had cancelled

**Found by** an independent model-run review of [prepared splits](../prepared-splits.md), before any release had them. A scenario test reproduced it. It was not shown on real processes.

**Symptom.** During a zone's outage, the follower stores a split's preparation and fails before it acknowledges it, so the leader cancels the split. The third voter returns, installs a snapshot at the cancelling entry, and leads.
When the follower returns, it gives up half of its range to a child that no other voter has. By reading, that child could then be elected by its inherited standbys, and serve keys that the parent also serves.

**Cause.** A voter restores a committed split from its preparation and the split's ID. Two callers passed IDs of other committed entries to the same function: the history base of a snapshot offer, and the staged entry in a refusal.
The cancelling entry has the term and the index that the split would have had.

**Fix.** Only the IDs in a header's `split_entries` restore a split. Any other ID commits an entry only if the log has it.

**Test.** `restore_no_cancelled_split_on_voter_that_holds_only_the_preparation`.
