# Review against libraries and Linux

The simulator replaces the clock, the disk and the network by models, so it cannot find a wrong model. The code that uses
each dependency was read against that dependency's source or manual. Three mismatches were found and fixed before
0.1.0, and [the second review](#the-second-review) found four more.

## Mismatches

### A time daemon can slew the lease clock by more than the margin

Leases assumed that `CLOCK_BOOTTIME` rates differ by less than 5%. By `clock_gettime(2)` it follows NTP's adjustments,
`adjtimex(2)` accepts a tick of ±10%, and chrony's `maxslewrate` defaults to 8.3%. A leader whose clock chrony slows at that
rate holds its lease up to 18 ms after its followers' support ends. With ±10% in the simulator, 14 of 200 seeds failed; five of the six
that were read had a lease in an overtaken term.

| Option | Cost |
|---|---|
| Require `maxslewrate 20000` | A default installation is unsafe |
| `CLOCK_MONOTONIC_RAW` | It stops during suspension |
| That clock plus the suspended time | Three clock reads that are not atomic, and no timerfd on the result |
| **A margin of 20%** | Heartbeats may be 250 ms late before a lease lapses, not 325 ms. A restart waits 100 ms longer. Support, and so failover, is unchanged |

0.899 / 1.101 is 0.817, so 20% covers the kernel's extremes. With it, 1,000 seeds pass at ±10%.

### Recovery could read pages that the disk lacks

After a failed sync, Linux marks the pages clean (Rebello et al., "Can Applications Recover from fsync Failures?"). The node
exits, and its next start would read the batch from the cache, sync nothing and treat it as durable. `O_DIRECT` prevents
that, but the log falls back to buffered writes where it is refused. Recovery now drops a file's clean pages before reading
it. `posix_fadvise(2)` is only advice, and no test injects this failure on a real device.

### Startup required a sync of the data directory's parent

That needs read permission on the parent, and `fsync(2)` returns `EINVAL` where the file system does not support it. Both are now
accepted if the directory already exists.

## raft-rs 0.7.0

Source: `raw_node.rs`, `raft.rs` and `raft_log.rs`.

| Requirement or behavior | The code |
|---|---|
| No `step` between `ready` and `advance`; entries are readable before `advance_append_async` | Both hold in `Replica::advance` |
| Readies persist in order, and a non-leader's messages wait for them | One queue per replica. Pre-vote responses and vote requests leave early by design |
| `become_leader` asserts that the log is persisted | Vote responses are counted only with no unsynced write |
| A change of only the commit index is not `must_sync` | It is synced after a membership change, the one case that needs it |
| Only persisted entries are applied, and `applied_to` asserts it | Entries come only from `committed_entries` |
| `Raft::new` takes the whole stored log for persisted | A barrier holds a new replica's messages until it is |
| `load_state` and `commit_to` panic beyond the last index | Recovery clamps; `learn_commit_index` [checks the entry](bugs/deposed-leader-commits-by-index.md); an installing replica zeroes a heartbeat's commit index |
| `append_entry` skips the checks of `MsgPropose` | The caller checks leadership and `has_pending_conf`, and sets `pending_conf_index` |
| `hup` silently refuses with an unapplied membership change | The campaign timer repeats it |
| A removed leader stays in office; `auto_leave` appends an entry | The replica steps down; transitions are explicit |
| Without `check_quorum`, a follower of a live leader grants votes | Bindings are checked before `step` |
| An earlier round's pre-vote can count | Harmless: the vote is checked again |
| `Storage::entries` returns at least one entry, or `Compacted` | Holds |
| The election timeout uses `thread_rng` | Unused, because Raft never ticks |

## Storage libraries

| Library | Checked | Result |
|---|---|---|
| `sbbf-rs` 0.2.8, `sbbf-rs-safe` | Filters are stored, and the implementation depends on the CPU | The AVX2, SSE, NEON and portable versions use the same salts, block index and layout, by reading. `from_bytes` validates the length |
| `lz4_flex` 1.0.1 | Output size; damaged input | The output has `get_maximum_output_size`. The CRC and a size limit precede decompression |
| `quick_cache` 1.0.0 | `insert` may refuse a value | A row is used only if its table ID and key match, and tables are immutable |

## rustls 0.23.49 and rustls-webpki 0.103.17

| Behavior | The code |
|---|---|
| `with_single_cert` and `with_client_auth_cert` reject a key of another certificate | A half-replaced pair keeps the previous credentials |
| `valid_dns_names` is not for verifying names | It only reads the role from a verified chain. The server's name is verified by rustls |
| ALPN is negotiated only if the client offers it | Native clients offer none |
| A write stays buffered until a flush, and a close may lack `close_notify` | Every write is flushed, and frames carry their length |
| Validity uses the wall clock | Generated certificates are backdated |

## Linux

Source: man-pages 6.03 for `fsync`, `sync_file_range`, `posix_fadvise`, `preadv2`, `flock`, `clock_gettime`, `adjtimex` and `tcp`.

| Call | The code |
|---|---|
| `fdatasync` covers a file's size but not its name | New and recycled segments, tables and replaced files are followed by a directory sync. Tables' names are synced before the manifest lists them |
| A failed sync must not be repeated | It ends the process. A table or temporary file whose sync failed is never used |
| `unlink` without a directory sync | Recovery skips a released segment, and removes a table that the manifest lacks |
| `sync_file_range` gives no durability, and reports I/O errors itself | Its errors are returned, and `fdatasync` follows |
| `O_DIRECT` alignment; short writes and reads | `EINVAL` repeats the whole write buffered; `write_all_at` and `read_exact_at` loop |
| `RWF_NOWAIT` may return fewer bytes | Anything but the full length goes to a blocking read |
| `fallocate` | Not used: the log writes zeros |
| `flock` survives `execve` | The descriptor closes on exec |
| `TCP_USER_TIMEOUT` covers a zero window, and overrides the keepalive count | Intended. It cannot see an HTTP/2 window, which has [its own timeout](interfaces.md#unread-responses) |

A read error, which is how btrfs and ZFS report a failed checksum, ends the process and does not abandon the disk. The
operator must empty it.

## The second review

It read the code added between 0.1.0 and `47b4042`: the event loop, the frame socket, the heartbeat socket, the HTTP
front end, the reserve file, the scrub's reads, and the uses of raft-rs by tails and rollback checks. A later pass read
the io_uring reads, core pinning and the chunked HTTP stream as of `b942f67`. The libraries were checked against their
source. Linux was checked from knowledge of its calls, without its source, and each suspected mismatch by experiment.
Each of the four fixes has a test that fails without it.

### Dead peers blocked the heartbeats to live ones

A datagram counts toward its socket's send buffer until it leaves the host. For a dead host of the local subnet it waits
in the neighbor table, and ARP takes 3 s to fail. All heartbeats shared one non-blocking socket, so `send_to` then failed
for every peer, and the error was ignored as a lost heartbeat. Neither the simulator nor the testbed could show it: a
killed node's host still answers ARP.

In a network namespace, one socket with the default 208 KiB sent 150 bytes to each peer every 50 ms, for 6 s:

| Dead peers | Failed sends to the live peer, of 120 | Longest gap |
|--:|--:|--:|
| 2 or 4 | 0 | |
| 8 | 58 | 1.5 s |
| 20 | 96 | 2.45 s |

Support expires well within such a gap. Where zones share a subnet, the survivors of a zone loss would thus have lost
each other once their neighbor entries expired, some seconds after a successful failover.

| Option | Cost |
|---|---|
| A larger `SO_SNDBUF` | `net.core.wmem_max` caps it, and the need grows with the number of peers |
| Fewer heartbeats to silent peers | It delays their return, and only moves the limit |
| **One sending socket per peer** | A descriptor per peer, and an ephemeral source port |

### A restart changed the priority of the whole node

`execve` keeps the nice value and the time slice of the calling thread, and every new thread inherits them. A node
restarts itself from whichever thread finds the damage, so it came back at nice 5 from a background job, or at −15 from
the liveness thread. Flushes and handshakes then had the priority of the workers, or the workers that of heartbeats. A
thread that keeps the main thread's settings now makes the call.

### A direct read can fail although `O_DIRECT` was accepted

`fcntl` accepts the flag whatever the alignment that the device needs. Writes fell back to the page cache on `EINVAL`, but
the scrub's reads returned it as an I/O error, on any device with blocks above 4 KiB. They now fall back too. The test
misaligns the read, and uses no such device.

### h2 closed a connection after 21 cancelled calls

h2 0.4.21 answers with `GOAWAY` once more than 20 streams were reset before the server accepted them (`recv_reset`). It
reads every buffered frame before it accepts a stream. A busy or paused node whose callers reach their deadlines
therefore lost the connection, with every write in flight on it. The limit is now above that of concurrent streams.

### Checked without a finding

| Behavior | The code |
|---|---|
| raft-rs: `term` is 0 outside the log, so `match_term` holds there for term 0 | No caller passed such an entry. `RaftNode::contains_entry` now excludes it |
| raft-rs: `maybe_append` panics on a conflict with a committed entry, and lowers `persisted` | `can_copy_entries` precedes it, or the entries are committed in the current term |
| raft-rs: `become_follower` accepts a lower term, and then clears the vote | No caller passed one. It is now asserted |
| raft-rs: `ready` hands out each committed entry once | A replica that drops them while it lacks rows gets a new node with its snapshot |
| rustls: `read_tls` fails while 16 KiB of plaintext is unread, and returns 0 after `close_notify` | Plaintext is moved out after each call; 0 closes the socket |
| rustls: `process_new_packets` consumes every complete record; a write refreshes the keys at their limit | No record stays behind when a connection leaves tokio-rustls. All pending records are written with each chunk |
| epoll: an edge-triggered short read can hide the end of the stream | The server reads again after `EPOLLRDHUP`. For the client, tokio never clears `READ_CLOSED` |
| `SIOCGSTAMPNS` uses the wall clock | A step distorts one sample of the delay estimate, and no lease |
| h2 closes a connection after 1,024 resets for `DATA` on forgotten streams | The body of a rejected call is read before the response |
| io_uring: a wait can end early, and a read can be short | The wait repeats until every read has completed. A short read is not used |
| A new thread and `execve` inherit the core mask | The thread that restarts the node is never pinned |
| Without `fallocate`, or with it failing | The node runs without a reserve |

One guess was wrong. We expected hyper-util to wait without limit on a partial HTTP/2 preface, because our own timeout
covered only the first byte. Version 0.1.23 applies `header_read_timeout` there.
