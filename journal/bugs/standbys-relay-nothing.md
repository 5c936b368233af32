# A voter's node failed calls for a leader that it reached only through standbys

An independent model-run test of the operator's tools saw it, and a second one reproduced it on six nodes.

- **Symptom.** Zone a was stopped, and the link between nodes 2 and 3 was cut. Node 3 led on standbys. Of 60 puts over HTTP, 18 failed at node 2 for as long as the cut lasted,
  and none at the other nodes. Node 2 answered `/health` with 200. With only one node of zone a stopped, the failures ended after that node's rebuild, within 25 s.
- **Cause.** A node's client reaches a leader either directly or through a follower that hears it. Here the only other voter is on the client's own node, and knows no leader.
  The standbys' nodes reach both, but routes do not list them, and they pass a request only to the first live voter, which can be the one that is cut off.
- **Effect.** Availability only, after two faults. No answer is wrong.
- **Fix.** A voter for which no other voter has been live for 3 s passes every request to the node of a live standby. That node accepts it because the sender is a voter, and passes it to another live voter, which
  relays it no further. Clients are unchanged: the answer names no leader, so a client that reaches the other voter moves there. It needs cluster version 6.
  On six nodes, puts for three shards failed at node 2 throughout a cut of 25 s. With the fix, they failed only at its start.
- **Cost.** Two more hops for those calls. A write whose relay is lost has an unknown outcome until it is repeated, where the voter used to reject it.
- **Test.** `write_and_read_through_voter_that_reaches_only_standbys` was the expected failure.
