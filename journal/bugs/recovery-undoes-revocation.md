# `admin recover` made a revoked credential valid again

**Found by** an independent model-run test of the documented assumptions.

**Symptom.** A credential was revoked while the later survivor was stopped. After the recovery it read and deleted objects. A lost credential's name could also be issued to another tenant.

**Cause.** Only the controller stored the credentials.

**Fix.** `issue`, `update`, `revoke`, `update-inventory` and `upgrade` record each credential in the inventory. The recovery writes the later ones into the survivor's rows, in the batch that starts the new controller, so it never serves an older grant.

**Remains.** A change from a host without the inventory is not recorded, and the command says so. Refusing it would delay a revocation. Below cluster version 8 nothing is recorded, because 0.4.0 refuses the field.
If the survivors also missed that change, their disks and the inventory equal those of a history without it, so no recovery can tell. Three ways around that were considered, and none was built:

| Option | Why not |
|---|---|
| Store the change on every node, as `admin advance-epoch` does without an inventory | A stopped node cannot store it, and is the survivor in the failing case. It would help only if a node without a replica of the controller survives |
| Read the frontends' copies of the credentials | They are in memory, on the servers that a named credential has used |
| Suspend every credential at a recovery | Every tenant would stay down until an operator confirms its grant, also where the inventory is complete |

**Cost.** The inventory changes with each credential, and needs its backup then.

**Tests.** `undo_no_revocation_at_a_recovery` and `take_only_the_later_credentials_of_an_inventory_at_a_recovery`. `known_issue_undo_revocation_without_inventory` shows what remains.
