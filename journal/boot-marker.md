# The restart of a process must not wait

## Problem

Each start counted as a possible rollback. A node that restarted 0.3 s after a zone's loss left 12 of 24 shards waiting for an operator, on six real processes.
Once [arbiters forgot their suspensions at a stop](bugs/zone-rollback-confirms-suspension.md), a restart of several processes during an outage would have waited too.

## Design

A file on a tmpfs holds the log's sequence after each sync, written before any acknowledgement. A restore of the disk cannot change it, and a reboot erases it.
If the disk's latest incarnation is the marker's, and the log reaches its sequence, the disk has all that this host wrote. A replica is entered only once it is
current and the log has synced that, so a restored node gains nothing by restarting again. Entries pass from one process to the next, so a crash loop loses nothing.

The marker cannot see another host: a copy of the directory runs there and commits with A, and then the outdated directory starts beside its matching marker.
So a voter C must also *vouch* that no unknown incarnation has passed a rollback check since the replica was last current.

## Safety

The copy has no marker, so its check needed each voter. It can have passed C in three ways.

| The copy used | How the outdated directory learns of it |
|---|---|
| C's answer | C wrote the copy's nonce to its own marker before it answered |
| C's delegated state | A majority of the arbiters of C's suspension confirmed it to the copy. C vouches for nothing until a set that intersects each majority has reported its askers |
| Its own suspension of the link to C | The outdated directory has that suspension too, and audits it in the same way before it accepts C's word |

- The evidence is positive. C's list must *contain* a process no later than the one in which the replica was current. A reboot of C, a failed audit and an overflow only shorten the list.
- An entry counts as that evidence only if the process answered a heartbeat that C sent after the list's previous change. A delayed heartbeat or view cannot put an old process behind the copy.
- An arbiter reports only if the first request to hold the suspension reached its present process. One that restarted and was asked again may have forgotten an asker.
- C must have voted both in the marker's membership and in the latest, so that every check in between needed it. `requires_one_of` evaluates the rule of the check itself for that, which covers standbys and joint configurations.
- C's own marker can be outdated. Once its replica has needed a full check, C reports only what its present process has seen. Before its check ends, it does not answer its own zone.

**Outside the argument.** A copy that passed C by [a waiver](#a-waiver-on-another-host). Two processes of one node at once. And outdated directories with matching markers in two zones at once:
such a directory counts as a restored disk from the start of its copy, if it is ever started again.

## A waiver on another host

Voter B's process stops on host 1, and C is cut off or stopped.

| Execution | Meanwhile |
|---|---|
| X | A's zone is lost |
| Y | A copy of B starts on host 2, the operator waives C, and the copy commits with A. It stops, and A's zone is lost |

B then starts on host 1, and reaches C. In Y, nothing has reached host 1 or C, so their disks, memory and clocks are as in X. X is the restart of a process during one
zone's outage, and must serve. So Y serves too, without the copy's writes.

| Attempt | Why it fails |
|---|---|
| The inventory or other nodes record the waiver | No node reads the inventory, and a cluster of three has no other node |
| A marker expires | A stopped process can outlast any period in X, and a paused host's clock stops in Y |
| Refuse a waiver on a node that has changed its host | A cloned virtual machine looks like a rebooted one. And it leaves only `admin recover`, which assumes the same of host 1 |

In Y, the node continues from an earlier state of its memory. That is a restored runtime directory, so the rollback assumption names it, and `admin waive` prints the precaution.

## Options

| Option | Why not |
|---|---|
| The marker skips the whole check | It loses the copy's writes |
| Witnesses as C's record | They are negative evidence, which C drops with an unneeded peer. Syncing them before an answer would also silence a voter whose disk hangs |
| C vouches only if it has not suspended the link since | C suspends it 1.3 s after a stop, so most restarts would still wait if the zone is lost during their start |
| Arbiters keep suspensions in their markers | An arbiter that returns to an outdated directory would confirm a revoked suspension |
| A log behind the marker abandons the disk | The full check is as safe, and keeps the rows |
| An intact replica takes the bound of the answers too | If the source of the bound fails with an uncommitted entry, the replica waits for it |
| A memory-mapped file | One `pwrite` of 8 bytes per sync is cheap enough, and runs on the simulator's file system unchanged |

## Results and wrong guesses

A loop of such writes to `/dev/shm` took 0.4 µs each. Throughput was not compared. In the case above, all 24 shards now accept writes within 1.1 s.

- **A pending audit may block every vouching.** In seeds 65 and 194, one process crashed about 3 s after the other faults, and its shards waited. An ended suspension is now a placeholder
  in the list, so a peer that runs afterwards is vouched for whatever the audit finds, and both seeds pass.
- **A replica's entry can simply be replaced.** The parent of a missed split became current first, and its narrower range no longer covered the child.
- **Renewing suspensions each second is enough.** Two survivors that rebooted one after the other waited. An arbiter's restart now renews them at once.

Two overlapping restarts can still wait: a voter and the standby in its zone restart together while both other voters are down.

## Review

A model that did not write the code read the marker, the audits and the check, and aimed scripted scenarios at them. It ran no real processes.

| Finding | Scenario before the fix | Fix |
|---|---|---|
| "The latest" membership was only the latest that C knew. If C missed the commit of its removal, the copy needed only C's successor | The outdated voter became current | C must be needed under every rule of that membership |
| A leader and two standbys can replace C without its knowledge | The same | The members that have not answered must form no quorum |
| Such a C also passes on a state that the leader delegated before the move. That needs no marker | A restored voter let the deposed leader serve | A delegated state counts only under the same condition |
| A learner's check needs no particular member | None; found by reading | A learner's entry proves nothing |
| A copy that waived C leaves no record there | The outdated directory and C lose its write | None. To C, it looks like a crash of both processes, which must not wait. `keep_write_of_copy_that_used_waiver_only_if_old_marker_is_removed` |

If the silent members form a quorum, the others form none, so that condition stops no shard that could serve.

Both replaced tests require the wait, the exact awaited nodes, and service after their waiver. One had dropped a case that still serves, the reboot of both voters beside their arbiters, and has it again.
The simulator's final outage permits a wait only in shards with a node that rebooted together with another. Its lasting faults are less strict: any two reboots get a waiver of each failed node that a status names.
Neither checks that an arbiter was among the rebooted nodes.
