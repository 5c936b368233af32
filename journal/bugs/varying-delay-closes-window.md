# A lasting, varying delay shrinks the client's window to its minimum

**Found by** a scripted model in virtual time, during the model-run fix of [the entry node's failover](failed-node-becomes-entry-node.md). Still open, and not shown on real processes.

**Symptom.** Every answer is delayed, whatever the load. A Rust client with default options reads nine shards in random order. The table gives the time until each has answered, from 3 s into the delay,
as the median and maximum of 100 runs.

| Delay | Reads per second | A zone fails then | No failure |
|---|--:|--:|--:|
| 30 to 80 ms | 200 | 0.5; 0.6 s | 0.1; 0.2 s |
| 60 to 150 ms | 50 | 5.1; 9.3 s | 2.5; 3.9 s |
| 60 to 240 ms | 50 | 13.1; 17.2 s | 9.7; 16.9 s |
| 150 to 240 ms | 10 | 17.8; 24.5 s | 14.3; 21.6 s |
| 200 ms | 50 | 7.7; 13.8 s | 5.1; 9.5 s |

With three attempts of 250 ms, the medians of the third and fourth rows are 20 and 30 s after a zone's failure.

**Cause.** Most of the time is spent without any failure. The window takes the added delay for a queue, and shrinks while it exceeds the target of 100 ms. This delay does not fall with the window.
In one traced run the client sent a request about every 1.5 s, and rejected the other calls with `retry_later`.
[`distance.rs`](../../crates/client/src/flow/distance.rs) accepts a longer route only if its round trip stays within 1/32 for 2 s, which a varying delay does not.

**Not built.** A wider tolerance would take the queue of other clients for distance, and a larger minimum would let thousands of clients sustain that queue.

**Test.** `known_issue_reach_shards_rarely_under_lasting_variable_delay`. With immediate retries, which bypass the window, the test before it stays under 10 s.
