# A slow handshake under one name never completed

**Found by** a model-run review of [the fix for hung addresses](new-client-stays-at-hung-address.md), which caused it.

**Symptom.** One name had three healthy nodes, and each handshake took 4 s. A new Rust client made 10 dials in 40 s and never connected. Before that fix, it connected in 4.1 s.

**Cause.** Every dial was interrupted after 3 s.

**Fix.** A seed's first two dials last 3 s, and the next ones 6, 12 and 15 s. After two failures the client [prefers another subnet](hung-addresses-tried-in-turn.md), so a hung zone costs no more than before.

**First attempt.** With 6 s for the second dial, two hung addresses took 12.2 s instead of 8.8 s in virtual time.

**Cost.** Such a client connects only on its third dial, after 11.7 s in the review's script. A third hung address takes 6 s instead of 3 s, and further ones longer.

**Test.** `complete_slow_handshake_with_seed_of_one_name`.

**What remained.** A client that knows its endpoint to be proxies interrupts every dial after 3 s, as it did before that fix. Longer dials would delay its failover and its recovery after a partition.

**Replaced.** The Rust client now has [one peer per address](../client-peers.md), which removed the changes of address that this page describes. `crates/client/tests/core/host_names.rs` has today's tests.
