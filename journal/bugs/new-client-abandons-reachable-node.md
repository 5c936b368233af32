# A new Rust client that reached one zone often timed out

**Found by** an independent model-run test of the clients.

**Symptom.** With its packets to two zones dropped, 46 of 360 commands failed to read the catalog, although their endpoint had supplied the map.

**Cause.** The client tried the map's nodes in a random order, and waits 2 s for each once two zones are silent. It also forgot what its endpoints had shown, because each node gets a new peer.

**Fix.** A silent choice is replaced by a node of the zone with the latest answer, or else the fewest failures. A node inherits the answer or the silence of the endpoint with its address, so a command also no longer waits twice for a hung first endpoint.

**Tests.** `look_up_bucket_in_zone_of_seed_after_first_silent_node`, `try_each_zone_once_if_seed_is_not_in_map` and `avoid_node_that_was_silent_as_seed`.
