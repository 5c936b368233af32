# The remains of a killed `admin add-node` failed `admin renew --new-ca`

**Found by** an independent model-run test of the operator's tools, by reading.

**Symptom.** The command failed after it had written part of the new directory.

**Cause.** It took `node-N.PID.tmp` for a second directory of node N.

**Fix.** Renewals skip temporary directories.

**Test.** `keep_identities_configurations_and_heartbeat_key_under_new_authority` now has such a directory.
