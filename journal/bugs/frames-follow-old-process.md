# Peers kept sending frames to a node's old address

**Found by** an independent model-run test of consensus.

**Symptom.** A node's process hung, and the node was started at a new address on a copy of its directory. It was not ready after 30 s.

**Cause.** A route changed only when its socket closed, and the old host's kernel kept acknowledging.

**Fix.** A worker drops its route to a peer when liveness admits another incarnation of it
([`peer_connections.rs`](../../crates/server/src/network/peer_connections.rs)). Admission needs heartbeats in both directions, so the
address is current by then. Comparing registered addresses instead would have missed a host name that resolves to another host.

**Other places.** An old process that still reads its sockets never fills them. The test covers that case.

**Cost.** After a peer's restart, each worker may repeat one handshake, within the wait that every start has.

**Test.** `send_frames_to_new_address_while_sockets_at_old_address_stay_open`.
