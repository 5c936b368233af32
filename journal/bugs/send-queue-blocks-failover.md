# One shard's backlog stopped all shards after a zone's loss

**Found by** an independent model-run test. One of three nodes received 1 MB/s. After 30 MB of writes to one shard and the loss of another node, the 11 idle shards had no write for 17 to 20 s.

**Cause.** Votes, confirmation rounds and all shards' appends shared one FIFO of 16 MiB per peer. Heartbeats queued in it too, and each answer made the leader repeat an append, as did each gap in liveness.
Relayed answers stayed in it after their callers had timed out.

**Fix.** A [send window](../peer-send-window.md) per link, with a fair queue and control messages first. An answer repeats an append only if its heartbeat followed that append, and heartbeats back off.
Expired relayed answers are dropped. The answer to a load report is sized by an estimate, and a tagged relay frame skips the positional pass.

**Tests.** `peer_links.rs`, the tests in `link/`, and `survive_zone_loss_behind_backlog`. Four of its five seeds failed before the fix, and the fifth after its first version.

**Cost and wrong guesses** are in the design's entry.
