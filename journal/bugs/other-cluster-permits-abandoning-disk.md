# Another cluster's status let a node give up an unreadable disk

**Found by** reading, in a model-run review of [read errors at a start](read-error-at-start-abandons-disk.md).

**Symptom.** A node with a read error gave up the file or the disk because the nodes at its peers' addresses were healthy. They belonged to another cluster, which can rebuild nothing.

**Cause.** The client that asks for the status accepted any cluster.

**Fix.** It accepts only the cluster that the identity file or the stored map names. If neither is readable, it still accepts any that its credentials allow.

**Not changed.** The check ignores damaged rows of the peers. Each of the two live voters repairs the other, and the same range on both is a second and a third disk fault.

**Test.** `give_up_no_unreadable_file_on_the_status_of_another_cluster`.
