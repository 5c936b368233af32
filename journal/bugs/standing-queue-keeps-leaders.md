# A standing queue below 1.5 s moved no leader

**Found by** a model-run review of [what remained](rate-limited-node.md#what-remains) of the rate limit, with the sockets' queues sampled.

**Symptom.** Behind a limit just below its load, a node's shards took no write for up to 11.8 s.

**Cause.** The limit drops the packets of three TCP connections unevenly. The client's was over 2 s behind, while the two peers' stayed at 0.5 to 1 s for about
6 s. A link was lossy only from a probe's delay of 1.5 s, because a pause could explain less.

**Fix.** Each consecutive response that is 500 ms late, while the next probe is unanswered, counts as a gap. Four make the link lossy. A pause ends with all
its responses at once, which resets the count. Withholding support is always safe.

**Result.** The longest time without a write in `rate_limit_near_load.py`, with four to six clusters on four cores of a busy machine:

| | Runs | Median | Longest | Over 10 s |
|---|--:|--:|--:|--:|
| Before | 10 | 6.8 s | 11.8 s | 2 |
| After | 30 | 4.7 s | 10.1 s | 1 |

**Still open.** In the slow runs, one peer's connection had no queue, so the node was not lossy on most links. Counting a single link would blame both of its ends. The
client could instead relay through the follower whose link works, as soon as its own answers are late. [A later fix](relay-over-starved-link.md) does that.

**Tests.** `move_leaders_from_node_behind_standing_queue` fails without the fix. `move_no_leader_while_every_node_is_behind_standing_queue` and
`count_late_responses_of_standing_queue_but_not_of_pause_or_distance` check the other side.
