# A momentary read error made nodes overwrite their only list of each other

**Found by** an independent model-run test of the core, on real processes over a file system that fails chosen reads.

**Symptom.** The three initial nodes had been replaced. The new ones restarted while their `map` files were unreadable for 1 s. No shard
had a leader again, even after another restart. It repeated in 2 of 2 runs. One node with a readable file was enough to avoid it.

**Cause.** A start that cannot read `map` uses the bootstrap's map, which has no added node. The first change to that map
then replaced the intact file, so no node knew the address of a voter of the controller any more.

**Fix.** After a read error, the node writes no map until the controller has sent a later version. Meanwhile it reads the file again every
4 s, and merges its registry like that of a peer.

**Rejected.** Repeating the start, as for the log: one bad sector in a cache would keep a node down during a zone's outage.

**Related.** The files can also be [corrupt for good](corrupt-maps-lose-peers.md).

**Test.** `keep_and_use_stored_registry_that_a_start_could_not_read`.
