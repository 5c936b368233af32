# Liveness and leases

## Problem

Failover must take under 1 s, yet a 300 ms fsync must cause no election, and lookups must need no message. Per-group heartbeats fail all three: raft-rs holds heartbeat responses until the group's writes are synced, and their cost grows with the shard count.

## Options

| Option | Published timeout | Why not |
|---|---|---|
| Per-group heartbeats with hibernation (TiKV) | 10 s | Waking many groups at once delays heartbeats |
| Store liveness with a synced epoch (CockroachDB) | 3 s | Each heartbeat waits for a sync, so the timeout must exceed the worst one |
| Node-level support in memory, and a wait after restart | 0.5 s | Chosen |

None of the alternatives was built. The figures are their documented defaults.

## Details that changed while designing it

- **No replies.** Request and reply would take 320 datagrams per second each way with eight peers. Each periodic heartbeat instead echoes the peer's last one, which halves that. The holder learns of an extension up to three intervals late, so support is 500 ms rather than the 400 ms first planned.
- **Support counts from the supporter's own echoed send time**, not from arrival. Counted from arrival, a leader that can send but not receive keeps its support for two periods, and a delayed heartbeat extends it.
- **Workers never expire support by the clock.** The liveness thread may have extended it since the worker's view was taken. Only a new view ends a binding.
- **A peer's restart does not end its support early.** The earlier process may be paused on another machine.
- **Release is pulled, not pushed.** A leader that steps down would have to retransmit releases, and remember to after losing its replica. Instead a bound follower that receives a vote request asks its leader whether it still leads. The candidate's retries are the retransmission.
- **Vote requests are deferred, not dropped.** Two survivors' support expires up to 50 ms apart. Dropping the early request would cost a campaign timeout in about half of all shards.
- **The lease is checked after the request arrives**, rather than after the read. State applied at any later time is at least as new and is committed, so both are linearizable, and the first needs no second clock reading. A read that went to the pool is discarded if the term ended.
- **An isolated leader does not step down.** Without a lease it serves nothing, and it sends its waiting clients elsewhere. If nobody else was elected, it resumes without an election.
