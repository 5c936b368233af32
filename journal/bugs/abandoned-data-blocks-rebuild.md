# A node that had abandoned a disk over half full could not rebuild

**Found by** reading; the manual listed it as a limit. On real processes, a node with a damaged identity file was still unready after 120 s.

**Cause.** The abandoned data stayed until the rebuild ended, and the rebuild needed its space.

**Fix** ([`rebuild.rs`](../../crates/node/src/worker/rebuild.rs)). Once the disk refuses puts, the node removes that data if every replica of a confirmed map is either rebuilt or has
two intact sources. That is the condition for [erasing outdated rows](catch-up-never-fits.md): by the current leader's offer, both other voters are complete, and their
heartbeats show them live and without damage. The rebuild's marker is stored first, so the node stays unready across a restart.

**Elsewhere.** Heartbeats omit damage that no voter can repair. A leader with such damage now says in its offer that the other voters are not complete, which also keeps
outdated rows from being erased. That [missed damage found after the offer](abandoned-last-copy-removed.md).

**Cost.** The node's shards refuse puts from when the disk is full until each has been offered. [Damage that no read had found](unread-damage-removes-last-copy.md) did not prevent the removal at first. No format changed.

**Tests.** `remove_abandoned_data_that_leaves_no_space_for_the_rebuild`, and on real processes `rebuild_an_abandoned_disk_whose_data_leaves_no_space_for_a_copy`.
`keep_abandoned_data_on_a_full_disk_while_another_voter_is_down_or_empty` fails without the condition.
