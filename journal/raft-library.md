# Raft library

## Problem

A node holds about 48 replicas now and many more after splits. Consensus must cost about a microsecond per entry, cost nothing when idle, and run inside a deterministic simulator.

## Options

Preliminary measurement: 1,000 groups of three in-memory replicas on one thread, 260-byte entries, CPU summed over replicas, at 1, 8 and 64 proposals per batch.

| | raft-rs 0.7.0 | openraft 0.10.2 |
|---|---|---|
| µs per entry | 4.4 / 1.0 / 0.56 | 131 / 20 / 3.6 |
| Idle memory per group | 8.4 KB | 186 KB and 25 tasks |
| Runs without a clock or a runtime | Yes | No |

Writing our own Raft was not tried. Joint consensus and conflict resolution are where Raft implementations fail, and raft-rs has years of production use in both.

## Choice

raft-rs, for log matching, votes and commit only. What we bypass, and why:

| Part | Reason |
|---|---|
| `tick`, `check_quorum` | Per-group timers cost CPU when idle, and their heartbeat responses wait for the disk. See [liveness](liveness.md). |
| ReadIndex | It matches responses by the caller's context, and a duplicate returned a stale index in a three-node experiment. |
| `LeaseBased` | It checks no clock. |
| Group commit | It silently becomes a plain majority when all voters share a group. One voter per zone needs no such rule. |
| `MsgPropose` | A follower would forward it, and a write must be appended in the term that evaluated it. We call `append_entry`. |
| protobuf | Version 2 has an unfixed recursion crash. Messages and membership changes have their own encoding. |
| `MsgSnapshot` | A shard can hold gigabytes. Rows stream into the engine, and the replica is rebuilt at the snapshot's index. |

## Only leaders run the state machine

Entries carry row changes, not requests. Followers never read, so applying costs them one engine write, and a snapshot is a copy of key ranges. The price is that a new leader loads its shard-wide rows before it serves, and that an entry is as large as the rows that it writes.

## Entries stay in memory

Reading old entries back from the shared log needs an index and asynchronous fetches. Instead, entries that a follower lacks stay in memory, up to 256 MiB per node. At the target's 7,500 appends per second of about 400 bytes, that is about 90 s of outage (computed). A longer outage costs snapshots. If zone returns after minutes turn out to be common, this is the decision to revisit.

## A wrong guess

The first snapshot sender waited until the leader had applied an entry of its own term, so that a later leader's snapshot was always newer than an interrupted one. Review found the deadlock: if the old leader dies while the third replica needs a snapshot, the new leader can commit nothing without that replica. Snapshots now go out at once, and the receiver keeps any acknowledged entries that follow an older snapshot.

## One adapter

Sixteen files used the fields of raft-rs directly. Four forced its commit index and one appended to its log, each with
its own checks. All of that is now in `consensus/`, behind `RaftNode`, and a test keeps the library's name out of the rest.
A separate crate would let the compiler enforce that, but it would need the entry, message and membership types to be public.

Two of the forced commits turned out to be one operation, `commit_known_entry`. The Raft configuration was built twice,
as a state at startup and as steps for each change. The steps are now the difference between two states, and the result
is asserted to equal the membership.

The change was meant to alter no behavior. Every counter of seeds 0 to 299 was equal before and after, and so were five
full traces. None of the new assertions failed in those seeds or in the 218 scenario tests.
