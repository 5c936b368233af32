# A voter's node fails calls for a leader that it reaches only through standbys

**Open.** An independent model-run test of the operator's tools saw it, and a second one reproduced it on six nodes.

- **Symptom.** Zone a was stopped, and the link between nodes 2 and 3 was cut. Node 3 led on standbys. Of 60 puts over HTTP, 18 failed at node 2 for as long as the cut lasted,
  and none at the other nodes. Node 2 answered `/health` with 200. With only one node of zone a stopped, the failures ended after that node's rebuild, within 25 s.
- **Cause.** A node's client reaches a leader either directly or through a follower that hears it. Here the only other voter is on the client's own node, and knows no leader.
  The standbys' nodes reach both, but routes do not list them, and they pass a request only to the first live voter, which can be the one that is cut off.
- **Effect.** Availability only, after two faults. No answer is wrong.
- **Why it is open.** No fix was implemented. By reading, it needs three changes: the follower must pass a request to a standby's node, that node must accept a relayed
  request for the leader to which its standby is bound, and clients must ask for a relay although no member names a leader. The last would apply to every election, and the
  second lifts the rule that keeps relayed requests from circulating. That could not be tested well enough for a fault that another entry node avoids.
- **Test.** `known_issue_refuse_relay_at_voter_that_reaches_only_standbys` shows the nodes' part.
