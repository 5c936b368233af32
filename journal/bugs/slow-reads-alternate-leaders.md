# Two nodes with slow reads pass their leaders back and forth

**Found by** an independent model-run review of [the detection of slow reads](slow-reads-keep-leaders.md).

**Symptom.** With two of three disks limited to five reads per second, one slow node gave all its leaders to the other, and took them back. Two runs had 24 and 8 transfers in their last 30 s.

**Cause.** A node ended its penalty once half of its peers were slow. The node that had just taken its leaders was such a peer. The first then counted as fast, and completed the fast quorum that a transfer needs.

**Fix.** A penalty ends early only if every live peer is slow, so that the node completes no fast quorum. As before, none starts while half of them are.

**Rejected.** Moving the leaders of both nodes to the third. Under an overload of all disks, the same rule would put every read on one zone.

**Cost.** The second slow node keeps its leaders until the first one's penalty ends. They then swap, at intervals that grow to 16 minutes.

**Test.** `move_leader_once_while_two_nodes_read_slowly`.
