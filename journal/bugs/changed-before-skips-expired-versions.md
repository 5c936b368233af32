# `--changed-before` skipped the keys whose old versions had expired

**Found by** an independent model-run test.

**Symptom.** The runbook's undo of a mass delete restored none of 200 keys, with exit status 0, after a rule had expired their noncurrent versions.

**Cause.** Every change other than a relocation dated the key.

**Fix.** Only a delete, or a change of the current record's version or revision, does. The feed does not tell the expiry of a current record from a client's delete. If a rule can explain the last delete, the restore names the key and exits with 4.

**Test.** `date_a_key_by_the_last_write_of_its_current_record_and_report_a_possible_expiry`.
