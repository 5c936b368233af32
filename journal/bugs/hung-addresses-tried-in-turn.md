# Clients tried each hung address of a zone in turn

**Found by** an independent model-run test of the clients.

**Symptom.** One name had 18 proxies, ordered by zone. With the first six stopped, no put succeeded for 20.5 s in the Rust client, and for 12.5 s in the Python client.

**Cause.** Both took the next address in the resolver's order. The kernel accepts connections for a hung process, so each cost a timeout.

**Fix.** After two addresses have failed within 30 s, both prefer the one with the shortest prefix in common with the latest. The reproducing script then saw 3.6 and 4.4 s.
After one failure the resolver's order still applies, so that clients do not all move to the same distant addresses.

**Cost.** The resolver's preference is overridden for 30 s. Zones that share one subnet gain nothing.

**Tests.** `leave_subnet_after_two_addresses_complete_no_handshake` and `test_leave_a_subnet_after_two_of_its_addresses_fail`.

**What remained.** Where no prefix tells hung addresses from healthy ones, each still costs a timeout. Six take the Rust client 20 s in virtual time.

**Replaced.** Both clients now have [one peer per address](../client-peers.md), which removed the changes of address that this page describes. `crates/client/tests/core/host_names.rs` and `python/tests/test_endpoint_selection.py` have today's tests.
