# A worker that cannot connect keeps its leaders

**Found by** an independent model-run test of consensus.

**Symptom.** A firewall admitted no new connection of a node with four workers. Three of 12 shards stayed unwritable, without an election, and `/health` was 200.

**Cause.** Each worker has its own connections, but only worker 0 sent keepalives, and a frame of any worker counted for all.

**Fix.** A worker that sends messages to a peer adds a *probe* every 500 ms, and repeats it until the peer responds (`probe.rs`). The check is end to end, so it does not matter why frames are lost: a refused dial, an
expired certificate, a lack of ports or a full queue.

| Without a response for | Effect |
|---|---|
| 1.5 s | The link counts as [lossy](rate-limited-node.md). If most links are, the peers elect other leaders |
| 4 s | The link is [down](hung-disk-blocks-restart.md) on both sides. If all links are, the node is unready and gets rebuilt |

Both grow by four round trips. Time is counted in the worker's ticks, so that its own pause does not count. An outage that heartbeats show too is forgotten, so a returning peer waits for no probe. The second rule
is off while only one peer is heard, because that would stop the other workers' shards too. Probes only withhold support, which is always safe.

**Alternatives.** Keepalives from every worker would multiply an idle node's connections and packets. Sending through another worker's connection would hide this trigger only.

**Cost.** A new frame, sent from cluster version 6. Each busy worker and peer exchange four more small frames per second in each direction; the requests share the packets of the messages. An idle worker sends none, so the
first write to its shards waits for the detection.

**Test.** `count_node_as_down_while_only_its_heartbeats_and_keepalives_pass`. The reproduction passed (one run).
