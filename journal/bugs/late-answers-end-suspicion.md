# Late answers return a client to a starved connection

**Found by** a model-run repetition of `rate_limit_near_load.py`, after [the fix of its relays](relay-over-starved-link.md).

**Symptom.** The client's connection to a rate-limited leader kept a queue of up to 1 MB, and a shard took no write for 18.3 s. One follower's link was mostly free.

**Cause**, from the code and the sampled queues. Any answer to a ping, to an outstanding copy or to the one timed request ended a suspicion, however late. New calls then joined the queue.

**Fix.** A suspect node stays so if its answer is 1 s behind those of other nodes, and its connection has delivered something in between. The client pings it again at once.

**Wrong guess.** The first version had no second condition, and broke `trust_neither_leaders_nor_round_trip_of_answer_that_waited_for_an_outage`. The first answer after an outage shows no queue.

**Cost.** A client can need one more round trip to return to such a node.

**Test.** `suspect_node_until_one_of_its_answers_is_timely`.

## Results

The longest time without a write, with 8 to 12 clusters at once on 20 overloaded cores. The samples are too small to separate the two fixes.

| | Runs | Median | Longest | Over 10 s |
|---|--:|--:|--:|--:|
| Before both | 18 | 5.9 s | 20.2 s | 2 |
| With the fix of relays | 36 | 4.2 s | 18.3 s | 2 |
| With both | 60 | 4.7 s | 11.5 s | 1 |

**Still open.** In that run, two of the leader's connections were starved, and the queue of the third came and went. The node was lossy only after 15 s. A count of TCP's retransmissions would show the limit sooner.
It was not tried, because a repair that fills a link causes them too. The test is `rate_limit_near_load.py`.
