# A delayed waiver ended the wait in a later outage

**Found by** a model-run review of the operator's commands, and reproduced by an independent model-run test of the clients.

**Symptom.** `admin waive 3` succeeded through a proxy, and node 3 returned. In its next outage, node 2 started from a restored disk, and the shards
correctly waited for node 3. A duplicate of the old request then arrived. The shards served, without an acknowledged put.

**Cause.** `WaiveNode` names only the node. A contact or the receiver's restart ends a waiver, but nothing tied a request to the outage that the operator had seen.

**Fix.** `admin waive` and `admin recover` read an outage ID from each receiver, and send `WaiveOutage` with it. The ID is the nonce of the receiver's
incarnation plus its number of contacts with the node, so it changes with each event that ends a waiver. A request with another ID is rejected.

The cluster version cannot select the request, because the controller may be the shard that waits. A node of 0.2.0 closes a connection at an unknown request,
so the client rejects the new ones by the version in the node's handshake. After that rejection, or that of a proxy of 0.2.0, the command sends `WaiveNode`.

**Rejected.** Sending `WaiveNode` whenever the first request fails: a hung proxy causes both that failure and the delayed copy.

**Cost.** One more round trip per waiver, two new requests and one reply.

**Tests.** `ignore_delayed_waiver_in_next_outage` replays the recorded bytes of the command, and failed before. `reject_waiver_of_earlier_outage` also covers
the receiver's restart, and `send_unconditional_waiver_only_to_node_of_version_5` the old release.

**The old request.** A node still executed a delayed `WaiveNode` of a command line or a proxy of 0.2.0. It now refuses that at any cluster version, and names the remedy
(`refuse_unconditional_waiver_that_may_be_from_an_earlier_outage`). So `admin waive` and `admin recover` need the new command line, and no old proxy, from the first upgraded node on.
Only a receiver that still runs 0.2.0 keeps the defect.
