# `admin recover` made a revoked credential valid again

**Found by** an independent model-run test of the documented assumptions.

**Symptom.** A credential was revoked while the later survivor was stopped. After the recovery it read and deleted objects. A lost credential's name could also be issued to another tenant.

**Cause.** Only the controller stored the credentials.

**Fix.** `issue`, `update`, `revoke`, `update-inventory` and `upgrade` record each credential in the inventory. The recovery writes the later ones into the survivor's rows, in the batch that starts the new controller, so it never serves an older grant.

**Without the inventory.** The commands first printed a notice and exited with 0, and recorded nothing below cluster version 8, because 0.4.0 refuses the field. Now `issue` and `update` lock the inventory before their request,
and refuse without it. `revoke` takes effect, because a refusal would leave a stolen key valid, and exits with 1. All three record at every cluster version.

**The command line of 0.4.0** records nothing, and exits with 0. Nodes and proxies now refuse its changes, revocations included, and name the remedy.

**Remains.** A revocation that has exited with 1, and a change that a node of 0.4.0 has accepted, are not recorded until `admin upgrade` or `update-inventory`.
If the survivors also missed the change, their disks and the inventory equal those of a history without it, so no recovery can tell: it serves the credential in both histories, or in neither. These ways around that were considered, and none was built:

| Option | Why not |
|---|---|
| Store the change on every node, as `admin advance-epoch` does without an inventory | A stopped node cannot store it, and is the survivor in the failing case. It would help only if a node without a replica of the controller survives |
| Read the frontends' copies of the credentials | They are in memory, on the servers that a named credential has used |
| Wait until every replica of the controller has committed it | That fails exactly while one is down, and a survivor on a restored disk lacks it again |
| Suspend every credential at a recovery | Every tenant would stay down until an operator confirms its grant, also where the inventory is complete |

**Cost.** The inventory changes with each credential, and needs its backup then. A host without it cannot issue or update one. After a rollback to 0.4.0, its `[[credentials]]` must be removed.

**Tests.** `undo_no_revocation_at_a_recovery`, `take_only_the_later_credentials_of_an_inventory_at_a_recovery`, `acknowledge_no_change_of_a_credential_that_the_inventory_lacks` and `record_a_revocation_before_the_upgrade`.
`refuse_a_change_of_a_credential_by_an_earlier_release` covers the old command line.
`known_issue_undo_revocation_that_no_command_has_recorded` shows what remains.
