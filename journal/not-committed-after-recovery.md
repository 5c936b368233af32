# `not_committed` must stay final across a recovery

## Problem

A caller that gets `not_committed` may delete the write's bytes. After [the fences](recovery-fences.md), `admin recover` could still apply such a write:
the survivor had its entry without a commit, or its request ID was dated after the recovery and was sent again.

## Unconfirmed entries

S survives, and A and B are destroyed. S leads, stores the entry of write W, sends it, and hears nothing more.

| Execution | A and B | The lookup of W |
|---|---|---|
| X | A has received the entry, is elected, and commits it | `committed` |
| Y | Neither has received it. A is elected | `not_committed` |

S's disk and memory are the same in both, and both are the outage of one zone, in which the lookup must be answered. Some zone stores an entry first, so no order of the
writes avoids that. A follower has the same two executions if the leader's process crashes between its send and its own write. No recovery can therefore both apply
every acknowledged write that the survivor has, and omit every aborted one.

| Option | Verdict |
|---|---|
| Answer `not_committed` only once all three voters have the new term | No lookup ends while the former leader's zone is down, which is when callers need it |
| Apply all entries but the process's own unconfirmed proposals, as before | Wrong after a restart of S, and for a follower. In X it erased an acknowledged write |
| Sync on the leader before it sends | Puts two syncs in sequence in every write, and decides only the follower's case |
| Acknowledge once two zones have stored the commit | A second round trip and sync, and X stays |
| **Apply the entries with a known commit, and keep the others in a file** | Built. `admin salvage` exports them |

An omitted write is lost like those that never reached S, which the command announces. An omitted put can be salvaged. An omitted delete cannot, but its garbage is omitted with it,
so the object returns with its bytes unless the grace period has passed. An applied aborted write replaces a valid record by one without bytes.

**Wrong guess:** that Y cannot have happened if the voters were lost one after the other while S kept running. The remaining voter and the standbys can form a quorum without S.

`--include-unconfirmed` skips the controller. In Y its unconfirmed entry can be the decision of a deletion that the next leader aborted, and the bucket can have objects on intact shards.
In X the omitted decision is a lost deletion, and the bucket exists again and keeps its writes.

**Wrong guess:** that this must lose the last write of every idle shard whose survivor has restarted. The leader already sends an idle follower the commit index, and
each replica now logs it at its next tick. That is at most one small record per replica and tick, and no request waits for it.

## Request IDs from the future

A recovery expires the IDs up to its own time. Expiring the next five minutes too would refuse every write for that long. Instead, a lookup answers `retry_later` in place of
`not_committed` or `no_such_bucket` until two zones' clocks have reached the ID. It allows a lead of 100 ms, because a peer's clock sample is a network delay old.
A recovery follows a node's start or a 5 s timeout, so it is later than that.

What remains is a clock that goes backward. A client creates its ID without contact, so the recovered shard gets the same bytes for a delayed copy of an aborted write at
clock time T as for a new write after the clocks were set back to T. It must accept the second. The rollback assumption names that case.

## Tests

`apply_no_write_that_the_lost_quorum_reported_as_not_committed`, `apply_no_aborted_write_`, and `keep_last_write_of_idle_shard_whose_survivor_has_rebooted`.
`keep_every_entry_of_survivor_and_reuse_no_lost_version` and `serve_nothing_until_second_zone_has_rows` required X to be applied, and now do so for the order of `--include-unconfirmed`.
`acknowledge_no_put_after_recovery_during_deletion` required X for the controller. It now gives the survivor the commit first, and
`lose_no_put_after_recovery_that_may_omit_last_step_of_deletion` runs the earlier schedule, in which the bucket must be either deleted or durable.
