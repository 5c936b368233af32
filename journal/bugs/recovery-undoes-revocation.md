# `admin recover` made a revoked credential valid again

**Found by** an independent model-run test of the documented assumptions.

**Symptom.** A credential was revoked while the later survivor was stopped. After the recovery it read and deleted objects. A lost credential's name could also be issued to another tenant.

**Cause.** Only the controller stored the credentials.

**Fix.** `issue`, `update`, `revoke`, `update-inventory` and `upgrade` record each credential in the inventory. The recovery writes the later ones into the survivor's rows, in the batch that starts the new controller, so it never serves an older grant.

**Remains.** A change from a host without the inventory is not recorded, and the command says so. Refusing it would delay a revocation. Below cluster version 8 nothing is recorded, because 0.4.0 refuses the field.

**Cost.** The inventory changes with each credential, and needs its backup then.

**Tests.** `undo_no_revocation_at_a_recovery` and `take_only_the_later_credentials_of_an_inventory_at_a_recovery`.
