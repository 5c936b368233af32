# A standby failed with its voter's host

**Found by** an independent model-run test of 0.3.0. Standbys went to the next two node IDs of a zone. With four consecutive IDs per host, 964 of 1,536 were on a voter's host,
and that host's failure during a zone's outage stopped 121 of its 192 shards.

**Fix.** Standbys, arbiters and extra copies prefer another *failure domain*: the `failure_domain` setting, or else the host of the address. It is only a preference,
because a cluster on one host still gains from a standby in another process. A leader moves such a standby once a node of another domain has been healthy for 5 s.
The nodes of one domain start their searches at different nodes. The next host's first two would otherwise take the standbys of all.

**Where the setting lives.**

| Option | Problem |
|---|---|
| A field of `NodeInfo` | It is stored in the identity file, the map file and the controller's rows, whose layouts are fixed |
| In heartbeats | A search contacts at most eight candidates, and a rack can have 40 consecutive IDs. The planner hears no heartbeats |
| Reported by each node, and stored by the controller as a map change of its own | Shipped. A running cluster adopts it by a rolling restart |

Nodes keep the names only in memory, with their own version. Until its first report is answered, a restarted node uses the hosts, which can only misplace a standby until then.

**Result.** In the reproducing script on nine nodes, 0 of 96 standbys were on the shared host instead of 52, and every shard was writable 0.5 s after its failure.

**Not done.** An arbiter or an extra copy that had no other domain stays where it is. An arbiter in the third zone can share a host with any voter there, because a link serves many shards.
