# A follower under write pressure hid its leader

**Found by** the simulator's lasting faults.

**Symptom.** One node's engine accepted no write, and it lost its leaders. For 10 s it then answered a client's request with `Overloaded`, and never named the leader.

**Cause.** Admission applied the node's write pressure before it looked at the replica's role. A client asks another replica after three rejections, but only if its
map has the shard. A request by shard ID for a new shard stayed at the node, and any other write lost three attempts.

**Fix.** Write pressure limits only a leader's requests.

**Cost.** The requests that a follower holds during an election are limited only by the write window.

**Test.** `redirect_write_at_follower_whose_engine_accepts_no_write`.
