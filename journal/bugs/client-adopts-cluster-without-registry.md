# A client adopted another cluster whose node did not send its registry

**Found by** an independent model-run review of [the use of a client's only reachable endpoint](client-refuses-only-reachable-endpoint.md), by reading.

**Symptom.** Two of three endpoints are down, and the third is a mock node of another cluster that rejects the request for its map as overloaded. The client adopted that cluster.

**Cause.** Without a registry, the endpoint counted as unregistered, and so as a translated address, for which one answer suffices.

**Fix.** Only a registry that has arrived shows that an address is translated. Otherwise the client dials again.

**Cost.** A client whose only reachable endpoint is translated connects only once that node sends its map within 2 s.

**Test.** `adopt_no_cluster_whose_only_node_rejects_the_request_for_its_registry`.
