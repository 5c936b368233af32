# Each page from the controller restarted a node's copy of the shards

**Found by** an independent model-run test of [the controller's budget](../controller-traffic.md). With 1,200 shards whose boundaries have 1,000 bytes, and 40 ms between zones, two wiped nodes took 46 s to become ready. Release 0.4.0 took 20 s.

**Cause.** Any page that advanced the map discarded the copy in progress. The controller sends a few pages per second, so a copy that took longer than a second started over, and the node followed the map at the budget's rate.

**Fix.** A page from the controller ends the copy only if it is the last, or follows a finished copy. A page from a peer still ends it. The same run then took 23 s. Each figure is one run on a busy machine.

**Test.** `continue_copy_of_shards_beside_pages_from_the_controller`.

**What remains.** Before cluster version 8 no copy exists. Without a delay between zones, the same two nodes took 62 and 85 s, against 15 s for 0.4.0 and 17 s at version 8.
