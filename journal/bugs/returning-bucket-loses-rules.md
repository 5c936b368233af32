# A bucket that a recovery brought back had no lifecycle rules

**Found by** an independent model-run test of the changes to bucket descriptors.

**Symptom.** A bucket with a rule was updated, emptied and deleted. The controller and one shard lost all three. After `admin recover` the bucket had no rules, and the command did not name it among those with paused rules.

**Cause.** A deletion [discards a shard's rules](deleted-buckets-keep-memory.md) and keeps their `generation`. The controller adopted those settings as the lost update.

**Fix.** Such a shard reports the catalog's rules, paused, with its other settings.

**Cost.** The lost update's own rules survive only in a shard that has lost the deletion too. If that update removed the rules, they return paused.

**Test.** `report_the_rules_of_the_catalog_in_place_of_those_that_a_lost_deletion_has_discarded`.
