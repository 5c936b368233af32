# Leaders without support

**Problem.** Peers withhold support from a lossy node so that others replace its leaders. While a third voter is down nobody can, and `is_serving` required that support. Such a leader committed writes, but added
no standbys, made no transfer, expired nothing and was missing from load reports and `status` ([the bug](bugs/lossy-leader-gets-no-standbys.md)). A throttled node had the opposite fault: it kept its support,
and had to transfer through its own queue ([the bug](bugs/throttled-zone-keeps-leaders.md)).

## Options

| Option | Result |
|---|---|
| Keep supporting a lossy leader that no quorum can replace | Rejected. Support is per node, and that condition is per shard |
| Let the lossy leader grant its follower's pre-vote | Rejected. Writes in progress would end with unknown outcomes, and the leader would still do no work until then |
| Define `is_serving` by rounds alone | Rejected. Idle shards would send messages |
| **Support, or else a recent round** | Chosen. Only a leader without support runs rounds of its own, two per second |

A round counts if it started after the support had ended, and within 2 s plus twice its latency. A transfer's target must have answered that round in place of a promise.
A first version let a node with a hung disk serve, because rounds wait for no sync. `keep_write_of_copy_when_standbys_replaced_third_voter` found that.

A peer also withholds support from a node that has been congested for 1 s with a queue of 300 ms, which it does not share. At that delay the node has no lease anyway. A shorter queue still moves leaders by transfers, which fail no write.

## Safety

- No answer depends on `is_serving`. Each follows a commit, or a round that began after its request. `has_lease` is unchanged.
- A membership change, an expiry or a trim is a proposal in the serving term. A deposed leader commits none.
- A leader that has ordered a transfer serves nothing again in that term, whatever allowed the order. The target needs the votes of a quorum.
- A standby joins without a binding only if its node withholds support. It then promises nothing, and counts toward no lease.
- Withholding support never shortens a promise: the epoch lasts until the last one has expired.

## Review

An independent model-run review compared these arguments with every caller of `is_serving`, and found no violation. [Its runs on real processes](late-answers.md#review) cover this change too.

- Reads still need a round that began after the request. `is_recently_confirmed` only enables ticks, proposals, transfers and reports.
- A deposed leader's transfer starts a term that the new leader may already have. It ends only bindings to earlier terms, and gets no second vote.
- The leader infers that a standby's node withholds support from its own impaired network and the missing support. A wrong inference costs only the lease.
- A drained node must find itself in `drained_nodes` to take a standby, because an emptied node may be removed at any time. Release 0.3.0 drops that list, so the node then refuses, which is safe.
  Simulator seed 852 at `b9a7ab28` expected standbys there while half of all answers lost the list, and four attempts in a row were refused. That phase now runs without old programs, at either cluster version.
