# `admin recover` failed for some shards, and called a dead node live

**Found by** an independent model-run test of the client fixes. With one node dead and one restarted empty, 3 to 5 of 13 shards failed with "node_id is 3, which is live", in eight of eight runs. 0.2.0 has the same check, but passed one run.

**Cause.** A new peer counts as just heard, so that it has 500 ms to answer before it can be waived. The dead node became the empty node's peer with the first recovered replica, and the command repeats its waivers for every shard.

**Wrong guesses.** That a proxy duplicated the requests: a node as the endpoint failed alike. That the empty node had just joined: its log showed it as a member for 20 s.

**Fix.** Repeating a waiver that no contact has ended succeeds. A node that has never heard the peer asks for a retry, instead of calling it live. No waiver takes effect earlier than before.

**Elsewhere.** `admin waive` got the same error from a node that had just started.

**Cost.** None.

**Tests.** `accept_repeated_waiver_of_new_peer_until_contact` and `request_retry_of_waiver_while_new_peer_may_still_answer`. Both fail without the fix.
