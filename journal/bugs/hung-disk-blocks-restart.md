# A hung disk keeps a restarted peer out of its quorums

**Found by** an independent model-run test of consensus.

**Symptom.** Node 3's file system was frozen, and nodes 1 and 2 took over. Node 2 restarted 20 s later and never became ready. All 12 shards were
unwritable, `admin waive 3` was refused, and node 3 answered `/health` with 200.

## Cause

"Down" had five definitions.

| Who | Took as proof of life | Now |
|---|---|---|
| Elections and surveys | A healthy heartbeat | The same. A survey also asks a peer that is down but connected |
| Suspensions and waivers | Any frame | A frame of a peer that is not down |
| The controller | Any report | A report of a node that is not down ([more](hung-disk-never-rebuilt.md)) |
| `status` | Any answer | An answer, unless the node and its peers all say that it is down |
| `/health` | One live peer | Also no local stall |

The hung node's keepalives kept the link from being suspended, so node 2's survey needed an answer, which it asked only of live peers.

## Fix

`PeerView::is_down` and `LivenessView::is_down` are the one definition. A peer that is not live only because either node is within its first 650 ms is not
down, so a revocation still overlaps the start. The heartbeat's round number shows that, and no format changes.

## Safety

- *Suspensions.* The proof says only that a link sends no shard message between a logged suspension and its revocation. When either starts is policy. This change makes
  some suspensions start, and some revocations later.
- *Surveys.* An answer is valid because it carries the asking incarnation's nonce, and comes from an incarnation that passed the witness check. Liveness was no part of that. A
  hung voter answers with the term and log end in its memory, which are at least those on its disk, and a higher bound is safe.
- *Waivers.* A waiver now lasts while the node is down, even if it sends frames. The operator accepts the same risk as for a dead node.

## Wrong guesses

- **Ignoring the frames suffices.** With only node 3's incoming UDP dropped, the test still failed. That node keeps sending its last echo as healthy, and each copy advanced `heard_at`,
  which also delays suspensions and standbys. Only an echo that keeps the peer live does so now.
- The first test of the waiver passed without the fix: without heartbeats, a restarted node admits no frame of the peer. It now hangs the log.

## Other places

Dropped heartbeats and [hung flushes](hung-flush-keeps-leaders.md) had the same bug, and are cases of the same tests. A node that is down is no longer chosen as an arbiter: a hung one answers
queries, but cannot hold anything.

## Cost

A stall of over 2.5 s (4.5 s on three nodes) now suspends the node's links, like a partition. Resuming takes one round trip and one sync at an arbiter.

## Tests

`serve_after_restart_while_running_peer_is_down`, `keep_waiver_of_running_peer_that_is_down`, `survey_peer_whose_log_hangs_before_link_is_suspended`,
`report_answering_node_as_down_only_if_it_and_its_peers_agree`. The reproduction on real processes passed (one run).
