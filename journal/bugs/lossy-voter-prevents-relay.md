# A lossy voter prevented the relay through a standby

**Found by** a model-run test of the core, on six real nodes.

**Symptom.** One zone lost 60% of its packets, and a link between two other nodes was cut for 20 s. The shards stayed writable, but in 15 of 20 cuts
a call through one of the link's ends failed after 5 s.

**Cause.** A voter relayed through a standby's node only if no other voter had been live for 3 s, and the lossy one was. The standby's node then chose
the first live voter, which could be the lossy one.

**Fix.** A lossy voter does not prevent the relay, and the standby's node prefers a voter that is not lossy. The checker reported no failed call in eight cuts.

**Cost.** While a shard has standbys and every other live voter is lossy, a voter without a leader relays requests instead of redirecting them.

**Test.** `relay_through_standby_while_third_voter_is_lossy`.
