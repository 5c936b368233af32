# An empty acknowledgement succeeded with the read-only role

**Found by** an independent model-run test, as a lead. It changed nothing, but should have been `permission_denied`.

**Cause.** HTTP, gRPC and proxies authorize the operation. A direct client leaves that to the nodes, and sent only a read of the catalog.

**Fix.** It then acknowledges an ID that no row has.

**Cost.** One more round trip for an empty list. **Test.** `let_a_node_check_the_role_for_an_empty_acknowledgement`.
