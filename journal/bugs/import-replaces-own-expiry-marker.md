# An import replaced the markers of its own bucket's lifecycle rule

**Found by** an independent model-run test.

**Symptom.** Importing a bucket's own export counted 20 present markers as imported. For each, the change feed showed the expired record becoming current, and then a second delete.

**Cause.** The import of a version above an expired one first removes the rule's marker, and that marker is itself such a version. The checker's rule for that removal accepted it too.

**Fix.** The import of a marker with the same version is skipped, and the checker refuses the removal.

**Test.** `skip_the_marker_that_a_rule_has_added`.
