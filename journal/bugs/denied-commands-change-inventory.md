# Denied commands changed the inventory

**Found by** an independent model-run test of the operator's tools.

**Symptom.** With the read-write role, `admin holds release` and `admin advance-epoch` exited with 7. The inventory nevertheless listed the release and the epoch, and a restore refused an intact backup.
`admin recover` exited with 1 when it was denied, and a `bucket update` without effect succeeded for any role.

**Cause.** These commands must write the inventory before their request, and no earlier request needed the administrator role.

**Fix.** Locking the inventory first sends a request that needs that role. A command that fails after its write says what it has recorded. `admin update-inventory` writes once, after its last request. The first request of an update needs the role too.

**Cost.** One status and one request per command.

**Test.** `change_nothing_in_a_denied_command`.
