# Damage that nothing has read does not stop the removal of abandoned data (open)

**Found by** the model that wrote [the removal](abandoned-data-blocks-rebuild.md), as its cost. A scenario shows it.

**Symptom.** A node rebuilds after abandoning its disk, and both other voters have unread damage in the same rows. When its disk becomes full, it removes the abandoned data, which had their last intact copy.

**Cause.** The removal relies on snapshot offers and heartbeats, which report only [damage that a read has found](abandoned-last-copy-removed.md).

**Not fixed.** Verifying both sources before the removal would narrow the window. That was not tried.

**Test.** `known_issue_remove_abandoned_data_while_both_sources_have_unread_damage`.
