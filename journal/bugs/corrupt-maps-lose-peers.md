# Added nodes whose `map` files were all corrupt never found each other

**Found by** reading, during [a related fix](read-error-overwrites-map.md). It was then reproduced on three processes.

- **Symptom.** The initial nodes had been replaced, and every running node restarted with a corrupt `map` file. No shard had a leader again.
- **Cause.** Each node fell back to the bootstrap's map, which has only the initial nodes. Nodes take registries only from later maps, and there was none.
- **Fix.** While the controller is silent, an added node whose map lacks it takes the `[[nodes]]` of its configuration. As long as its map has the bootstrap's version, it also takes unknown nodes from
  any peer's registry, because only the latest configuration lists every node. The controller's deltas start at that version, so they remove the decommissioned ones.
- **Cost.** A node that an edited configuration lists, and that was never registered, stays in such a map until it is added and decommissioned.
- **Limit.** An initial node with a corrupt file learns of the added ones only once they have formed the controller.
- **Tests.** `find_peers_when_every_map_file_is_corrupt` and `form_cluster_of_added_nodes_whose_map_files_are_all_corrupt`.
