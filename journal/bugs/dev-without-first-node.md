# `zonemeta dev` forgot the cluster's size once `node-1/` was erased

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Node 1 of six was decommissioned, and its directory erased as documented. `dev` then started three nodes, overwrote their `[[nodes]]`, and
waited forever. It refused `--nodes 6`.

**Cause.** It read the stored size and ports only from `node-1/node.toml`, and took a missing file for a new cluster.

**Fix.** It reads the first configuration that exists.

A model-run review found that this could be one of `admin add-node`, once every initial node's directory was erased. `dev` then derived other ports from it, and overwrote
the added nodes' addresses. It now refuses a file whose nodes are not those that it would generate.

**Tests.** `reopen_stored_cluster_without_directory_of_first_node` and `leave_configurations_of_added_nodes_unchanged_once_no_initial_node_has_a_directory` in [`dev.rs`](../../crates/cli/tests/end_to_end/dev.rs).
