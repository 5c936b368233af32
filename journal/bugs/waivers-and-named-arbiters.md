# Three gaps between waivers and the arbiters that they concern

**Found by** an independent model-run review of the surveys, by reading. None was seen on real processes.

| Gap | Effect | Fix | Test |
|---|---|---|---|
| A waiver of a peer ends only with a replication frame. A peer that is still starting can answer as a candidate before it has sent one | It became an arbiter of a new suspension, whose revocation then did without it. It could confirm that suspension to a restored disk | A waived node is no candidate | `choose_no_waived_node_as_arbiter` |
| `admin recover` waived only nodes of the map | A link between the new voters still waited for a decommissioned arbiter | It also waives the nodes that any replica names, unless they answer | `waive_awaited_arbiter_that_the_map_lacks` |
| A replica that does not exist yet named the arbiters of every link of its node | `status` suggested a needless waiver, and the promise check could excuse an unrelated wait | It names those of links to the shard's nodes, and removed ones. Without the controller it names all, because its map may lack the leader | `name_no_arbiter_of_unrelated_link_for_missing_replica` |

**Safety.** The first only narrows the choice of arbiters, and the third only changes the status. The second extends a waiver that the command already sends for every lost node, with the same risk.

**Cost.** None.
