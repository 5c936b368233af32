# Promise check

## Problem

The simulator and the benchmark share the system's client, types and assumptions, so a misreading of a promise passes
both. [`tools/promise_check`](../docs/development/promise-check.md) was written independently of the system's code, from the design,
the interface contract and the documents alone. It sees only HTTP responses, process IDs and data directories.

## Promises

| Promise | How it is checked |
|---|---|
| An acknowledged write survives the loss of any zone | Reads during faults; two zones alone after all nodes were killed; final read-back of every key after reopening |
| Reads are linearizable | Per-key check of every get, write and failed condition |
| Versions increase across delete, recreation and failover | Version order must be the linearization order |
| A timed-out write is fully visible or never visible | Reads match a digest of the whole record; every request ID is looked up |
| A replay returns the first result; `not_committed` is final; other content is rejected | Duplicates and lookups race with writes, and recur after later faults |
| A write that got `retry_later` is never executed | A commit needs an earlier attempt that was not rejected |
| Outcomes are retained for an hour, then `expired` | IDs 3,500 s and 3,700 s old; expiry observed with a 3 s retention |
| Every shard accepts writes within 10 s of a zone loss | One probe key per shard, found with `locate_key` |
| Overload gets an explicit answer | Bursts of 20 MB; each call to a healthy node must be answered |
| Listings lag at most 5 s (documented: not at all) and show nothing uncommitted | Each entry and each omission is a linearizable read |
| Listings follow S3's order, delimiters and pagination | 300 parameter combinations over 31 unusual keys; the same model under faults |
| Only an empty bucket is deleted; `no_such_bucket` is definitive | Creation and deletion race with writes |
| No zone is a majority of a configuration; one voter per zone | `get_status` samples; required after each recovery |
| An empty, old or corrupt disk neither votes nor answers, and is rebuilt | 15 disk scenarios, three of them with only stale peers running |
| Replicas are identical | `admin verify` after each scenario |
| `dev` reopens its data, and SIGTERM stops its nodes | At the end of each run |
| Error codes, bodies, limits, request timeouts, `Host` and `Origin` checks | About 2,300 contract assertions |

Not checked: that a commit is *synced* (SIGKILL keeps the page cache), partitions, the three named failures (leader
pile-up, election storm, repair starvation), capacity, full disks, clock faults, TLS and roles, and the command line
other than `dev` and `admin verify`. [The second check](#the-second-check) added splits, membership changes and the object model.

## The linearizability algorithm

A general search is exponential in the number of writes with an unknown outcome, and a run has over 10,000. Here the
final lookups decide every write and the versions order the committed ones, so the sequence of states is known. One pass
then gives each operation the earliest matching state that real time allows. The method trusts neither input: a false
outcome or version contradicts a read, or another report of the same ID.

## Findings

No run lost a write, read stale data, applied a write twice or produced a wrong listing.

| # | Finding | Resolution |
|---|---|---|
| 1 | A key's version went backward after its bucket was deleted and recreated (587, then 176), and could repeat, so a stale `if_version` could match another record | Fixed in `414e206`; not seen since |
| 2 | `get_outcome` answered `no_such_bucket`, which the contract did not list, and the ID could still commit later | Documented. The checker now accepts it only if the bucket may be absent and the ID has no recorded outcome |
| 3a | During another node's rebuild, `get_status` showed a healthy leader as a learner, leaving one voter | Fixed in `1d36e5b`; not seen since |
| 3b | After a rebuilt node restarts, `get_status` can show it as a learner of leaderless shards, leaving one voter, for about a second | Only the report was wrong: replay marked a durable promotion as unsynced. Fixed in `cdc649e`, with a related real fault; see [damaged disks](damaged-disks.md#when-a-rebuild-is-complete) |
| 4 | The documents stated neither the limit of rollback detection nor the listing and failover promises | Stated in `docs/guarantees.md` |

Two reports were faults of the check:

- One call had no answer 3 s after its timeout. Calls to all three nodes were equally late, during a burst that the client
  was encoding on an overloaded machine. The margin is now counted in ticks of the client's event loop, so the client's
  own stall does not consume it. It has not recurred.
- A paused node exited without a log line, at the moment that the shell that had launched the check ended. A paused
  `sleep` dies of SIGHUP in the same way. The report now includes the exit status.

## Runs

Nodes and clients shared six cores of a machine with a load average of 80 to 140, so times are pessimistic. The last
column includes zones lost while another was still restarting. From a healthy cluster, every shard was writable 0.46 to
1.0 s after a zone loss.

| Build | Nodes | Seed | Scenarios run | Calls | Findings | Slowest return of writes |
|---|---|---|---|---|---|---|
| First working build | 3 | 1 | 14 | 320,814 | 1, 2; the late answer | 0.98 s |
| First working build | 9 | 1 | 14 | 347,787 | 1, 2 | 4.96 s |
| `1859489` | 3 | 2 | 13 | 224,614 | 1, 2; ended by the SIGHUP | 4.16 s |
| `ed0eb65` | 3 | 3 | 21 | 661,901 | 1, 2, 3 | 2.35 s |
| `e792409` | 9 | 4 | 21 | 496,284 | 1, 3 | 2.52 s |
| `83c4bd3` | 3 | 5 | 8 | 132,040 | 1, 3 | 1.6 s |
| `bad3fc9` | 3 | 5 | 21 | 513,854 | 3 | 1.42 s |
| `bad3fc9` | 9 | 6 | 21 | 447,768 | 3 | 4.75 s |
| `0ceb0a5` | 3 | 3 | 10 | 283,612 | 3b | 0.92 s |
| `0ceb0a5` | 9 | 7 | 5 | 148,550 | None | 1.1 s |
| `36387a1` | 3 | 8 | 8 | 183,479 | None | 0.9 s |
| `4c36178` | 3 | 3 | 21 | 370,061 | None | 1.32 s |
| `4c36178` | 9 | 11 | 21 | 352,590 | None | 1.28 s |

The contract probes found 1 and 2, and passed at `bad3fc9`, `36387a1` and `4c36178`. The last two runs follow
every fix and use all scenarios. The slowest return to three verified voters took over 30 s.

## Review of two changed tests

- **The end-to-end HTTP client now repeats a request after `retry_later`.** Its assertions on results are unchanged. It
  no longer notices a needless `retry_later` from a healthy cluster, which the contract allows; the contract probes
  never repeat a request, and would notice.
- **`lose_only_unsynced_data_on_power_loss_of_all_zones` makes up to five attempts.** Every attempt asserts that synced
  data survives, and a testbed that always flushes fails all five. One that flushes only sometimes would pass, because
  the write counter is read after the fault and cannot tell that flush from earlier writeback.
  Since `24969e8`, a retry requires writeback on a control node that gets no fault, which closes that gap.

## The second check

A new engine, splits, moves, the planner and the object model arrived after the runs above. The check was extended by
an author who wrote none of them.

| Added promise | How it is checked |
|---|---|
| A split changes no answer, and is visible when `split_shard` returns | Splits within the loaded buckets during every fault; listings across splits |
| Nodes join, drain and leave under load; a decommissioned node can be stopped | It is killed when the command ends. Zones fail during the moves |
| A lost node is rebuilt elsewhere; an extra copy counts toward no quorum | Repair delays of 1 s, then the return of the node or the loss of a second zone |
| Versions, relocations and uploads are atomic and linearizable per key | A reference model |
| A committed location is referenced or garbage, never both, and respects `min_age_ms` | Two collectors during the faults, and a final listing |
| An export and an import preserve every version; `admin recover` keeps the survivor's records | Listings before and after |

Upload operations return no number that orders them, so the one-pass algorithm does not apply. The model's keys instead
get rounds of at most three concurrent writes, each repeated until it is definitive, and the check tries all six
orders. The cost is that its reads never overlap its writes; the open-loop load covers that for puts and deletes.

A build with the simulator's `list-retained-version` and `leak-unused-parts` mutations got 372 `garbage` violations in
one short run.

### Findings

No run lost a write, gave a wrong answer or leaked a location.

| # | Finding | Resolution |
|---|---|---|
| 5 | A rolled-back node had not rebuilt three shards after 120 s under load. The repair budget was divided by the worker count, even if one worker repaired | Fixed in `815efa3`. Rebuilding one shard of 2,000 large records on six workers took 24.0 to 24.1 s before and 6.8 to 6.9 s after, in three alternating runs each |
| 6 | After that fix, one rebuild of about 300 MB took 118 s on a disk that other programs used heavily; the others of that run took up to 33 s | Open. The likely cause, not measured: slow syncs lower the sender's budget, and snapshot reads never raise it |
| 7 | `zonemeta dev` waited forever for a decommissioned node | Fixed in `e820f9c` |
| 8 | The error for an oversized batch did not name `requests` | Fixed |

Two reports were faults of the check:

- A blob was listed before `min_age_ms`. It was in two entries, and the collector had already acknowledged the younger one
  from a listing at age 0. The age is no longer required of a blob that the collector has deleted.
- Nine calls to healthy nodes ended without an answer. Each came after a load process had stalled for 9 to 14 s across
  a kill, and so held connections whose close its event loop had not seen. The client now polls a socket before reuse, and
  the same seeds pass.

### Runs

The machine's load average was 60 to 390. The last four rows kept their data in memory, and the last three divided the
scenarios between two runs.

| Build | Nodes | Seed | Scenarios run | Calls | Findings |
|---|---|---|---|---|---|
| Before `815efa3` | 3 | 1 | 8 | 330,843 | 5; the blob's age |
| Before `815efa3` | 9 | 2 | All | 1,365,774 | None |
| With the fix for 5 | 3 | 1 | All | 918,064 | 6 |
| With the fix for 5 | 9 | 3 | All | 668,991 | None |
| `e0c25d5` | 3, 9 | 10, 11 | All | 724,734 | The closed connections |
| `f71a02f` | 3 | 10, 11 | All | 474,916 | None |
| `f71a02f` | 9 | 10, 11 | All | 573,282 | None |

### Review of tests changed since `1536dde`

- **Weaker, and corrected:** the simulator gave 15% of its fault slots to node additions and decommissions. They now come in
  addition to the faults.
- Each of the eight removed tests has a successor for the same behavior, matched by name rather than line by line. No workload file was changed.
- `locate_key` now asks the shard, so it left the client's test of the bucket cache. A contract probe checks it after a
  bucket's deletion.
- End-to-end tests have longer timeouts, poll for `is_live`, and repeat after `outcome_unknown` or a flood that the node did not
  serve. Their assertions on results are unchanged. They no longer notice a needless early `outcome_unknown`; the contract probes do.

Reading the engine's flush, manifest and merge code, the checkpoint and recovery, and the split and lease paths found no
way to lose a write or serve a stale one.

## Eight violations on `55915ae`

The check was repeated after the last product fix, with seeds 20 and 21, while the whole test suite and 100,000 simulator seeds ran on the same cores. The contract probes and both runs of seed 21 had no violation. Seed 20 had eight, and none concerns data.

- **`explicit_answer`, six times** (two on 3 nodes, four on 9). Each is a put to the bucket of large records during `empty_disk_with_stale_zone`, unanswered 3 s after its `timeout_ms` by a node without a fault. The same nodes answered other requests in those seconds. The timeout starts only once the single HTTP thread has read and parsed the body, and the checker itself was up to 2 s late, so starvation is plausible. A wait that ignores the deadline would look the same. The cause is not established.
- **`placement`, twice**, for one shard during `flip_recent_log_with_stale_zone`: `voters` was `[4]` and `learners` `[3]`. Node 5's disk had just been damaged and zone a was down. Status omits a voter whose disk was replaced, and shows an unconfirmed promotion as a learner, which would give this answer during a move to node 3. The real configuration was not inspected. Neither the status nor the check was changed.

Four diagnostic runs of these two scenarios were cut off by their time limit before the history was checked, so they show nothing.

### `placement`: the status was wrong

A scenario test stops a move after each of its entries and replaces a third replica's disk. After `LeaveJoint` and before
`ConfirmPromotion` it gave the same answer, one voter and one learner: the source had left the configuration, the target was
shown as a learner, and the replaced disk was omitted. The real voters were 3, 4 and 5, one per zone, as the simulator
asserts of each half of every configuration. The run's own logs were not kept, so this is the only state found that gives the answer.

| Option | Objection |
|---|---|
| Show the source as a voter until the confirmation | It no longer votes |
| Show every unconfirmed replica as a voter | After a rebuild, three voters and no learner must mean that another disk may be lost |
| **Show the target of a move as a voter, and the source as a learner** | None; the source still holds its rows |

### `explicit_answer`: the timeout started too late, on both sides

Two guesses were wrong. No wait ignores the deadline: with two zones down, a large put is answered at 5.00 s. Retries do not
saturate the HTTP thread either: it used at most 34% of a core in any half second of the scenario.

A copy of the check then read `TCP_INFO` to divide each late call's time, at nice 10 on three busy cores. The node answered within
0.3 s of `timeout_ms` in most bursts, and within 1.2 s in all. The check's own event loop took up to 2.05 s to write a
request, and up to 4.2 s to read an answer. Only large puts were reported because their burst is what stalls both sides, and
only in this scenario because their shards had no quorum, so they used the whole timeout.

The violation itself appeared only with an injected stall. Each cell is three equal calls of the check's client, to a node whose peers are dead:

| Stall, before the request is read or written | `timeout_ms` | Before | After `02f8f0b` |
|---|---|---|---|
| Node, 3.5 s | 5,000 | Violation | Answered at 5.0 s |
| Node, 3.15 s | 300 | Violation | Answered at 3.16 s |
| The check's event loop, 3.5 s | 5,000 | Violation | Violation |

- **The node** started the timeout once it had parsed the request, so every delay before that was added to it. It now
  subtracts the time since the socket last received data, and answers `retry_later` without executing a request whose time is
  used up. A timestamp in the handler would miss the accept queue and the receive buffer, where a starved thread's requests wait.
- **The check** started its timer before it connected, and protected only the 3 s margin from its own stalls. In the 9-node
  run, the calls of one `gather` started over 2.3 s, so it did stall. No change to the node can prevent that report.

Which side caused each of the six cannot be told from the record. On `303a66d`, with a load average of about 45, the unchanged check had no violation in
the contract probes and in 337,000 calls of these scenarios on 3 and 9 nodes.

## The third check

The documents were listed against the tool again, by an author who wrote no product code. These promises are visible to a client and had no check:

| Added promise | How it is checked |
|---|---|
| A batch's results are those of single requests, also under faults | Each request of a batch enters the history as its own call |
| Each role may call exactly its operations, and a denied one is not executed | 26 operations with three roles; the bucket stays empty and the request ID unfenced |
| Only TLS 1.3 with a certificate of the cluster's CA is served; certificates reload | Four refused clients per node; an invalid file, then `admin renew` |
| Uploads, imports, `version_floor`, and garbage of a partly referenced blob | Each row of the tables in the object model that the reference model does not reach |
| A full disk refuses puts without executing them, and serves reads and deletes | `min_free_mib` above the disk's size |
| SIGTERM fails no write and exits with 0; a drained node leads nothing; settings survive restarts | Two rolling restarts under sequential puts |
| `timeout_ms` counts from arrival | A put to a paused node |
| `voters` has at most one node per zone | Every `get_status` sample |
| A commit is synced; partitions and clock steps change no answer | [An existing cluster](../docs/development/promise-check.md#an-existing-cluster) on separate machines |

Still left to the benchmark and the simulator: leader pile-up, election storms and repair starvation, which need load near capacity, and failover without the controller, which a client cannot arrange.

**Availability without knowing the faults.** The local run writes its probes when it stops a zone. On an existing cluster the faults are known only afterward, so every shard is probed all the time, and the check subtracts the periods in which two zones were faulty from each gap between acknowledgements. That also covers recoveries and periods without faults. The price is resolution: a gap includes the probe interval of 2 s, and 1.25 s for each attempt through a silent node. Without its fault file, a rehearsal had 98 `availability` and 30,413 `explicit_answer` violations; with it, none.

**A fault of the check.** The first rehearsal with TLS reported 874 broken connections to healthy nodes. A burst opened 400 connections at once, whose handshakes stalled the client's event loop for up to 12 s on a busy machine, beyond the server's handshake timeout of 5 s. The client now runs four handshakes per node at a time. Runs without TLS are unchanged.

**Review of the fixes for the eight violations.** `028c589` reproduces the exact status, `voters` of one node during a move and a disk replacement, in a scenario test. `02f8f0b` removes the time before parsing from the delay, but cannot help a node that is starved for over 3 s. Its author also measured up to 2 s of the client's own delay before a request was written, which the timer counts against the node. The timer was left as it is, because seed 20 then passed on 3 and 9 nodes; each call now records when it was written.

### Local runs

| Commit | Seeds | Where | Calls | Violations | Slowest return of writes |
|---|---|---|---|---|---|
| `648352b` | 30, 31 | 11 shared cores, load average above 300 | 1.4 million | **2,133 `explicit_answer`, 1 `availability`** | 13.9 s |
| `648352b` | 30, 31; the three runs that had failed | One idle 4-core virtual machine per run | 2.4 million | None | 1.2 s |
| `2db94b6` | 40, 41 | The same | 3.4 million | None | 1.3 s |
| `d2b5a77` | 50, 51 | The same | 3.6 million | None | 1.1 s |

The first row had no wrong answer. Its violations came in three independent clusters within the same two and a half minutes, while a cluster of 300 processes at a higher priority, and then builds, used the same cores. The tool's own single-threaded clients wrote requests up to 18 s late. The second row tests that explanation with the same binary, seeds and limits. It supports starvation as the cause, but the seeds do not fix the timing, so it is no proof.

With seed 51 on 9 nodes, one `admin verify` after `flip_identity` ended as incomplete, although every shard had just shown three voters. The next one passed, and that recovery took 70 s, against at most 11 s for all others. The tool allows this, and did not keep the output, so the cause is not known.

### As a new user

The README's commands worked unchanged from a fresh clone with an empty cargo cache, as did `scripts/release` and `cargo install`. On three virtual machines, the runbook never unpacked the archive, and its `zonemeta status` failed without an endpoint and credentials; both are corrected. Those machines do not boot with systemd, so the unit ran under a systemd in its own PID namespace, with stub targets. It started, restarted in 1.1 s, came back after SIGKILL and rebuilt an emptied data directory, and the other two hosts served gets and puts while it was stopped. A start at boot is untested.

### Separate machines

One run of `2db94b6`, with 115 faults in 30 minutes, had no wrong answer in 3.0 million calls, and **three `recovery` violations, which are open**: see [slow rebuilds](soak.md#slow-rebuilds-on-separate-machines). Two zones were faulty or not yet ready for 213 s in all, which the availability check exempts. The limit of 120 s is the tool's own, taken from the local runs, where no further fault follows; the documents promise only that repair finishes. It was left as it is, and the run was not repeated.

## The fourth check

A restarted voter can now [wait](../docs/guarantees.md#when-a-shard-waits) for a node that is down. The author of this check wrote no product code.

| Added promise | How it is checked |
|---|---|
| A rollback that only a dead zone witnessed loses nothing | A restored disk, and a flipped last log batch. The shards must answer no read, name the dead nodes, and accept writes within 10 s of their return |
| Survivors may restart from 5 s into an outage, and at once after a graceful stop | One surviving zone is killed and restarted, and then both |
| Nothing waits after a rolling restart, a survivor's pause, or a second zone's loss 5 s after the first returns | Probes with no exemption |
| A node that was down for 3 s can return after another zone fails | On 9 nodes, only reconfigured shards may wait |
| `admin waive` ends a wait, and needs `--accept-data-loss` | All nodes are killed, and two zones restart |
| `no_such_bucket` from a lookup is final | No such request ID commits in the history; a contract probe recreates the bucket |
| `restore_deleted`, and the rule for bucket names | Contract probes |

Not checked: the proxy, `stripe_depth`, upgrades, memory limits, corrected clocks, relays, changed addresses, congestion and partitions.
A returning zone catches up here in under 5 s, so no scenario is known to reach [a commit on an incomplete replica](../docs/design/tail.md).

**Exemptions.** Skipping the probes wherever a shard may wait would hide every other stall. Each scenario instead names the nodes that
are in a listed case. A probe is excused only if its shard has a voter on one, and `get_status` names only lost nodes for it within the 10 s.
Of the earlier scenarios, that applies to `kill_all`, `repair_zone` and a zone lost while a restarted node is not ready, as in `alternate_zones`.

### Findings of the fourth check

No run had a wrong answer or a lost write.

| Finding | Resolution |
|---|---|
| Zone a fails, zone b fails 40 s later, and a returns: every shard waits for b, on 9 nodes too. The documents said that this needs one node per zone | The behavior remains, and is now a listed case |
| After a zone's graceful stop and a restart of the survivors, one stopped node's 56 shards waited for it | Probably its last frames revoked the suspension, whose announcement expired after 1 s. Changed in `b5172ba` and `1a03b1a` |
| The same for 139 shards: a node with 100 leaders on one worker transferred ten per second, and exited after 8 s without announcing its departure | Fixed in `4b1644a` |
| A digest stops at the first damaged block and is not computed again. Each `admin verify` triggers the repair of one block per shard, and reports `incomplete` after 60 s | **Open**, and documented. Three in a row exceeded the limit of 120 s. The last run passed without a fix |

One report was a fault of the check. It suspended its own splits so that it needed no exemption, but the planner split five shards
around the node's stop, which is a listed case. It now keeps splitting, and exempts the shards that have changed since a status taken 1 s before the stop.

| Commit | Scenarios | Nodes | Calls | Violations |
|---|---|---|---|---|
| `5d6d61d` | Nine, mostly new | 3, 9 | 1.1 million | None. An earlier run was stopped at the first finding |
| `3df6895` | Graceful stops and returning nodes | 3, 9 | 0.8 million | 52 `availability`: the second finding |
| `3df6895` | All | 3, 9 | 3.3 million | 210 `availability`: the third |
| `015be84` | Graceful stops and returning nodes | 9 | 0.9 million | 3 `availability`: the fault of the check |
| `b16c8da` | All; on 3 nodes, 19 of 33 | 3, 9 | 1.7 million | 1 `recovery`: the fourth |
| `b16c8da` | Eight graceful stops and eight returning nodes | 9 | 0.6 million | None |
| `015be84`, `b16c8da` | Eight and nine, while `nft` dropped 3% of the packets to and from the native ports | 3, 9 | 0.7 million | None |
| `1a03b1a` | All | 3, 9 | 1,726,979 | None |

A run of `9b02f6e` was stopped before its history was checked, because the code had changed.

### Review of tests changed since `7f1faa3`

| Test | Change | Assessment |
|---|---|---|
| The simulator's lease invariant | Ignored leaders that serve without a lease | Weaker; corrected |
| `serve_again_when_leader_dies_and_only_other_follower_needs_snapshot` | Waived nodes in all four cases, of which one needs it | Weaker; corrected |
| `keep_promise_of_voter_that_restarts_during_campaign` | Waives nodes | **Weaker.** Without the wait at startup, it fails on `7f1faa3` and passes now. The simulator no longer finds that bug either; one liveness test is left |
| `react_to_stalls_that_are_shorter_than_an_outdated_baseline` | 15 stalls instead of 5 | **Weaker**: the scheduler may react three times later |
| The simulator's zone outage | Directly after the random faults, any shard may wait if it names a lost node | **Wider than the listed cases**, in 70% of the outages without a damaged disk |
| Two client tests of a slow node and of a paused client | Three requests instead of one | They no longer cover a single request, which sends no ping now |
| The client's failover | 350 ms of silence instead of 250 | A change of behavior, asserted as exactly |
| `slow_networks.rs` | 750 ms instead of 610 for a round trip of 600 | It still excludes a second round trip and the sync of 500 ms |
| Other scenarios that waive nodes | | Needed: all 13 waiving tests that were tried fail without it |
| The simulator's damage rules, final reads, garbage comparison and orphan check; the engine's corruption tests; `large_cluster.rs` | | Stricter, only added to, or changed for a stated reason |

## The fifth check

The author of this check wrote no product code.

| Added promise | How it is checked |
|---|---|
| One more node may fail from 30 s into a zone's outage, and another after each repair | Probes with no exemption after a kill, a wipe, a partition and a restart. On separate machines, the checker derives the tolerated failures from the faults' times and from `get_status` |
| A zone may return with old or empty disks after that | The read-back, and `admin verify` |
| A node that is cut off, loses packets or falls far behind loses its leaders, and still answers its clients | `nft` rules on its native traffic, and probes through the other zones |
| A nearly full disk refuses puts and serves reads, and a full one loses nothing | A tmpfs that the tool fills. `insufficient_storage` is a violation at any other time |
| Every promise holds through a proxy | A quarter of the calls, in the same history |

Not checked: gRPC, `stripe_depth`, upgrades, memory limits, slow disks, changed addresses, a proxy's own failure, and the limit on what standbys retain.

All local nodes share one address, so a port identifies only the accepting side of a connection. Each node therefore runs under a group ID of its
own, and a connection mark covers both directions. The first filters saw loopback packets of 64 KiB, which a byte limit starves while it passes
heartbeats. That seemed to explain the first finding below, but it recurred with packets of 1,500 bytes.

### Findings of the fifth check

No run had a wrong answer or a lost write.

| Finding | Resolution |
|---|---|
| A survivor that was wiped during a zone's outage was not rebuilt in 120 s. Its empty replicas became voters, awaited the lost zone's answer to their survey, and dropped the snapshot offers. Two such offers held both permits of each leader's worker | Fixed in `df07d11`. The first guess, that copies to the lost zone held the permits, was wrong. An unanswered offer to a live node still has no timeout |
| A node whose excess bytes are dropped keeps its leaders, and some of its shards are unwritable for 14 to over 20 s | **Open**, and documented. It exceeded 10 s in four of six executions, at either rate |
| After two nodes were replaced, one `admin verify` did not succeed and recovery took 66 s | Within the limit, and not investigated |

| Commit | Scenarios | Nodes | Violations |
|---|---|---|---|
| `a138385`, `3c9c2f8` | Stopped for a later fix | 3, 9 | 2 `recovery` each: the first finding. `3c9c2f8` also had the second |
| `df07d11` | All, in 3,456,052 calls | 3, 9 | 1 `availability`: the second |

A rehearsal on saturated cores also had 13 `explicit_answer` reports, for requests that the tool itself had sent 3 to 7 s late.
The [runs on separate machines](soak.md#second-failures-on-separate-machines) met only the first finding.

### Review of tests changed from `a2183f7` to `a138385`

| Test | Change | Assessment |
|---|---|---|
| The simulator's invariants | All were skipped while any shard was between two workers, also behind a paused worker | Weaker; corrected |
| The simulator's listed waits | A restarted replica's earlier membership counted as a reconfiguration, which excuses a wait | Weaker; corrected. Otherwise stricter than the exemption that it replaced |
| `rarely_probe_a_known_limit_while_the_engine_is_not_behind` | A disk of 22 MiB/s instead of 32 | Weaker; it now has both |
| `pause_a_congested_node_without_affecting_other_shards` | Removed with its mechanism | Nothing then asserted that a slow node affects no other shard; corrected |
| The simulator's reconstruction check | Only under a shard's latest voters | Needed. It now also covers stopped nodes, and that every commit spans two zones |
| The simulator's expected I/O errors; the manifest, relay and inbox tests; `recovery.toml` | | Changed for a stated reason |
| `crates/checker`, the seeds, and the timeouts of the scenario tests | None | |

## The sixth check

It covers release 0.4.0. The earlier lists still apply, and every earlier check still runs. A model that wrote none of the system compiled this list from the requirements and `docs/`.

| Promise | Source | How it is checked |
|---|---|---|
| Each committed change is in the feed once, in order per key, with its record | Guarantee 12 | The reference model derives each key's changes. Three consumers during the faults, and two new ones after them, must read exactly those |
| No change follows a `resolved_time` that covers it; a cursor can be read again | `change-feed.md` | Every page; a tenth of the pages are discarded |
| Every gap is `cursor_expired`, and only its listed causes make one | The same | Only a full disk excuses one. A variant had a retention of 4 s and consumers that slept for up to 14 s |
| `committed_at` is as exact as the clocks | `backup.md` | Within 1 s of its write |
| A scan returns each lasting version and part once; a filter reports each lasting reference | Guarantee 11 | The model's states before and after each scan |
| Partitions stay complete across splits and moves | `partitions.md` | Consumers and collectors keep their first partitions for the whole run |
| Nothing that is released during a hold is listed | Guarantee 8 | All garbage listings during each backup |
| A restore gives each key its state at `--as-of`, with its last locations | Guarantee 16 | Into an empty cluster, against the model's changes with the feed's times. In the source, against a scan |
| Either command continues when it is repeated | `backup.md` | The first attempt of each is killed, the source has faults, and the target loses a zone |
| Nothing expires early, after its replacement or by a paused rule; each expiry has its change | Guarantee 13 | Records are replaced at the time of their expiry, and polled by version |
| Usage equals a full scan | Guarantee 14 | Whole buckets and prefixes against the model, between groups of writes |
| A quota rejects within 5 s, never below its limit, and never a delete; a raised limit applies at once | Guarantee 15 | New buckets are filled. The 5 s are required only after the faults |
| After `update_bucket`, every write keeps its predecessor | `object-model.md` | Puts through all nodes during the update |
| `if_revision`, `if_latest_version` and `update_metadata` are linearizable | The same | In the model's concurrent rounds, with replays and lookups |
| A streamed call behaves like a unary one; an unanswered one was not executed if the status has a code | `grpc.md` | 30% of the calls, in the same history. Such a status counts as `retry_later` |
| Reads that miss the cache, and resume, are right | `engine.md` | 128 MiB per node, tables of up to 400 MB with direct reads, and the tables dropped from the page cache twice a second. The ring's `fdinfo` showed its use |
| The client's window rejects only calls that it never executes | `flow-control.md` | Every HTTP and gRPC call passes through that client, also in the network scenarios |
| A tenant reaches and learns nothing of other buckets; a revocation applies within 10 s | `tenants.md` | Each operation on another bucket; gets at a paused and at a restarted node |

Not checked on real processes: wrong clocks, backups to S3, a backup of a bucket that is deleted meanwhile, `find_volume_references`, the expiry of holds and uploads,
`max_bytes`, and the Go and Python clients. The simulator and the end-to-end tests have those.

### Findings of the sixth check

No run lost a write. One had a wrong answer, from an unreleased commit.

| Finding | Resolution |
|---|---|
| Since `77a7d952`, a leader that had just started added the host's uptime to its lifecycle clock. Records of buckets with rules were dated five hours ahead, and did not expire in time. A start creates its replicas before it reads a clock, so their receipt time was 0. The review by reading had passed that commit, and the simulator did not report it | Fixed in `1bea3a61`, with a scenario test that fails without the fix. The check now also bounds `modified_at` |
| On nodes of 128 MiB, `get_status` got `retry_later` throughout a wait of 21 s, so it named no awaited node. Listings of the unavailable shards held all memory for calls. The proxy's share of 64 MiB for one bucket was full too | Fixed in `52490694`: one status at a time is exempt. The same scenario then passed three times |
| The partitions of a tenant's bucket held the keys at which other buckets' shards were split. Found by reading, by asking which values in a response come from the shard map | Fixed in `de30483f`. The first two probes passed on the faulty build: keys are stored with each byte shifted, and the node's map lacked the split |
| The table of HTTP errors lacked `cursor_expired` | Added |

**Wrong guesses:** that waiting feed consumers would starve other calls in the same way; they reserve 256 KiB each, and 40 changed nothing. And that 128 MiB alone would make reads
miss: the page cache served all of them, and the ring had no submission.

Three runs on `cb2f6dbd` reported a violation:

| Run | Violation | Cause |
|---|---|---|
| 3 nodes of 128 MiB | 70 `availability` | The first finding |
| The same, with evictions | A decommission exceeded 300 s | The machine's disk had under 5% free. `admin plan` named that for every shard |
| 9 nodes, half of the scenarios | Not every shard had an extra copy after 120 s | The run's splits had made 653 shards, and the planner added 5 copies per second throughout. The limit stays; shorter slices have fewer shards |

### The repetition after the freeze

| Commit | Nodes | Faults | Calls | Longest wait for a write or a named node | Violations |
|---|--:|---|--:|--:|---|
| `5320919e` | 3 | All scenarios, in three slices | 1.56 million | 3.2 s | None |
| `5320919e` | 9 | All scenarios, in six slices | 2.61 million | 3.7 s | None |
| `5320919e` | 9 | An earlier run of slice 4 | | Over 120 s | **`recovery`**: a survivor was killed 1 s into a split during an outage, which is a [known issue](../docs/known-issues.md#outages) |
| `5320919e` | 3 | Five scenarios with `--memory-mib 128` | 186,000 | 3.0 s | None |
| `5552285e`, at optimization level 1 | 3 and 9 | Six scenarios each | 566,000 | 3.2 s | None |
| `2154aa3c` | 3 | All scenarios, in three slices, and five with `--memory-mib 128` | | | None |
| `2154aa3c` | 9 | All scenarios, in six slices at once, beside a build and the tests | | | **`explicit_answer`** in two slices: 17 large puts had no answer after 8 s, at one node and one proxy |
| All three | 3 | The contract probes | | | None |

Six slices on `5320919e` were repeated, one of them twice, with the same seeds and limits:

| Runs | Report | Cause |
|---|---|---|
| 3 nodes, slice 0 | Nine changes were missing from the final read of the feed | An error of the check. That read had no `start_time`, so it skipped what a full disk had trimmed; the three consumers had them all. It now starts before the first change |
| 9 nodes, slice 1 | A restore exited with 5 until the timeout | An error of the check. Without the target's inventory, a restore needs every node, and one had been killed. The docs now say so for `restore` |
| 3 nodes, slices 1 and 2; 9 nodes, slices 4 and 5 | Calls had no definitive answer for 60 s | All four clusters stalled in the same 80 s. The tool's own sends were up to 47 s late, and a node measured a tenth of its cores' speed. All resumed together |
| 9 nodes, slice 4, again | Two shards had no leader for over 120 s | **The known issue** of a survivor that fails while its shard splits during an outage. The split was requested 1.0 s before the kill, and the shards were its parent and child. That run has no read-back, so the slice ran a third time |

`5552285e` has two later fixes of wrong answers that the simulator found, and a faster restore. It ran the contract probes, and `kill_zone`, `pause_zone`, `kill_all`, `restart_repeatedly`, `empty_disk` and
`partition_zone` with seeds 70 and 71. Before the freeze, `remote.py` passed on three local nodes with TLS, as a named administrator, through six kills and pauses.

### Reviews for 0.4.0

| Change | Assessment |
|---|---|
| `174425bc`, `1ede3fb8`, `9867e8f9`, `97b532ad` | Correct by reading |
| `RequestJob::try_read` ignores the snapshot | Safe: only a job with pending block reads is resumed, and one with a snapshot never has any. A split drops the shard's jobs |
| `80c8febc`, the checker's matching of deletes to changes | As strict: an accepted history still has a verified assignment |
| `77a7d952`, the lifecycle clock | **Wrongly passed.** The review followed snapshots, tails and splits, and assumed that a start has read the clock. The simulator's final wait is weaker, because it trusts the leaders' own lag. A scenario test covers the failover |
| `c3ecefea`, a wiped standby's answer | Correct: the standby already gave that answer with its disk, or at an equal generation |
| `316aad08`, named credentials | The second finding. Altered partitions, tokens, cursors and garbage IDs reach no other bucket |
| `b7405107`, suspension records before `admin upgrade` | Only more conservative. The simulator's new exemption is limited to runs that are not upgraded |
| `4b9f2ac6`, released holds and revived keys | Correct by reading |
| `0516bab8`, the client's pause | It rejects only calls that have no ambiguous attempt |
| `f9860722`, `b45d36d8`, `1f341f84` | Equivalent to the code that they replace |
| `02940162`, `08e8b2b7` | They change only when a transfer ends and a query is sent |
| The error rules of the Go and asyncio clients | Correct by reading |
| `a55932e7`, `fb8d7887`, `7ec1bf23` | Correct by reading. The reference model now passes fingerprints through markers too |
| `8e049655`, `67e40d06`, `7d653db8`, exemptions of the simulator | Each is limited to documented behavior: a late commit, a listed wait, and a recreation during a scan |

## The seventh check

It covers the changes from `f71aeb85` to `d60a295d`. A model that wrote none of the system listed the promises that they could break. [The docs](../docs/development/promise-check.md#result) have the results.

| Promise | Source | How it is checked |
|---|---|---|
| A change is dated within its call, with one zone's clocks wrong or stopped, also during an outage | `change-feed.md` | **New:** two scenarios preload a library that offsets a node's clocks. The build of `f71aeb85` fails them with 12 `change_feed` violations, for changes dated before their call |
| A node stays within `memory_mib`, also with huge pages | `memory.md` | **New:** the peak resident memory, with `--memory-mib`. At 512, the load reaches only 184 MiB; the reproductions of `limits/` and `storage/` fill smaller limits |
| The pool's reservations end with their requests | The same | **New:** the metrics of the nodes and the proxy after the load, and after stalled uploads |
| `timeout_ms` counts from a request's first bytes | `http-api.md` | **New:** a put whose upload outlasts it is refused, and not executed. `explicit_answer` covers the rest |
| A ready node tolerates the loss of another zone | `containers.md` | The loss of each zone as the previous one returns, and after a rolling restart |
| The refactored rollback protection and replica states lose no write | Guarantees 1 and 2 | The scenarios with old, empty and damaged disks |
| Leaders that move during a repair change no answer | Guarantee 2 | The linearizability of every run. No scenario overloads a node until it sheds leaders |
| A restore's imports skip no history that exists | Guarantees 10 and 16 | Both kinds of restore, the export and the probes of imports |

Not checked here: a name with several IP addresses, and readiness at a new address. The end-to-end tests and `tools/containers` have those.

### Findings of the seventh check

| Report | Diagnosis | Resolution |
|---|---|---|
| `explicit_answer` for 9 large puts at a partitioned node, on 9 nodes with seed 44, as in the sixth check | The check wrote them 3.3 to 4.9 s after it had started their timers, and as late to every other node. The node had 4.1 to 5.1 s for a timeout of 5 s. It answered its other 258 large puts of that period within 5.34 s of their send | An error of the check, which [was known](#explicit_answer-the-timeout-started-too-late-on-both-sides) and left in. `91e2aa4f` counts the time before the send in ticks, like the margin, so a wait for a connection still counts. An independent review found it as strict. The slice then passed |
| `lifecycle` for 8 records dated 60 s late, and for their 8 missing expiries, which the check had not awaited | One clock was 60 s ahead, and another voter had just been killed. A record of a bucket with rules takes the later of two clocks, so that it cannot expire early. `lifecycle.md` said so, and `change-feed.md` contradicted it. Earlier runs of the scenario had not shown it | The page is corrected, and it is a known issue. The check accepts a lead up to the injected offset, only during that outage, and awaits the expiry. Four repetitions of the scenario then had 12 such records, and no violation. Breaking the tie by the absent voter's clock, as `committed_at` does, was not tried |
| `recovery` on `2d4a2278`: a paused node exited | SIGHUP, when the shell that had launched the run exited. A stopped `sleep` gets it too | None; the docs warn of it |

## Results before 0.4.0

| Commit | Cluster | Faults | Calls | Violations |
|---|---|---|---|---|
| `be202b7` with the fix of `8692df4` | 3 nodes on one machine | The contract probes, and all scenarios at the default rate | 3.1 million | None |
| The same | 9 nodes on one machine | All scenarios, in two slices at `--rate 400` | | None |
| `36296d6` | 3 and 9 nodes on one machine, beside other tests | The contract probes, and all scenarios on each size, in four slices at `--rate 400` with seeds 90 to 93 | 1.66 million | None |
| `a138385` | Nine machines with TLS | [106 in 30 minutes](soak.md#second-failures-on-separate-machines) | 3.4 million | **35 `availability`** in one outage of 17 s: a third node failed while a wiped survivor's rebuild was stuck. `df07d11` fixes that rebuild |
| `df07d11` | Nine machines with TLS | That sequence alone, in 85 s | 171,000 | None |

Apart from its one outage and 101 s of exempt time, the 30-minute run had at most 8.3 s between a probe key's acknowledgements,
with the probe interval of 2 s. It precedes two fixes to the standbys, and has not been repeated in full.

The separate machines were virtual, with 4 cores each. The long run used `--duration-s 1840 --seed 51`, a proxy, and the benchmark's load beside it.
