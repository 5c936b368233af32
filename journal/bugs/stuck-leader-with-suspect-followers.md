# A client stayed at a stuck leader whose followers had been replaced

**Found by** the simulator, with seed 36865 at `9bf18dd`.

**Symptom.** A worker of a shard's leader hung, and the shard had a new leader 2 s later. One client's writes waited at the old one until they timed out after 10 s.

**Cause.** The stuck node answered pings, so it was not suspect. The other two members of the client's route had failed and been replaced, and were suspect.
The client refreshed its map only after a redirect, or if all members were suspect. Nothing probed the suspect members either, so one that had recovered stayed unused.

**Fix.** If an attempt times out at a node that answers later requests, and all other members are suspect, the client refreshes the route and probes those members.
With that change applied only from the hang on, the seed passes.

**Cost.** In that state, a client fetches at most ten pages of the map per second.

**Tests.** `refresh_map_when_stuck_leader_has_only_suspect_followers` and `probe_suspect_followers_of_stuck_leader`.
