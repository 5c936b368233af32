# Transport and threads

## Problem

A message costs more than its bytes. Preliminary measurements with a blocking TCP echo between one-core virtual machines gave 111 to 152 µs of CPU per round trip, the same for 300 B and for 4 KiB. The goal of 40,000 operations/s per core allows 25 µs for a whole operation. So requests must share system calls and wakeups, and no client may delay replication or heartbeats.

All figures below come from a shared 32-core AMD EPYC virtual machine, over loopback.

## Framing

`cargo run --release -p zonemeta-transport --example measure_transport` sends 200-byte frames with both ends on one thread. Three runs, at a load average of 8:

| Frames per write | Time per frame |
|---|---|
| 1 | 11.4, 12.4, 12.7 µs |
| 8 | 1.43, 1.65, 1.68 µs |
| 64 | 0.23, 0.30, 0.30 µs |

A write with its read costs about 12 µs whatever it carries, and the framing itself about 0.1 µs. The protocol is therefore a length prefix on TCP. Senders encode straight into one buffer per connection, and its writer swaps the buffer out and writes it whole. gRPC and QUIC were not measured.

## Threads

Each worker runs a single-threaded tokio runtime that also serves a share of the sockets. Tasks run in the order in which they were woken, so a round is every ready reader, then the worker, then one write per connection. On a one-core node a cached lookup crosses no thread. Separate I/O threads were not built: on one core they would add two context switches to each round.

With several workers, connections are assigned in turn, so most requests cross to another worker's inbox, in batches. That path is tested with two and three workers, but its cost is not measured.

## Injected delay

The delay to model between zones is 1 ms. The same example sleeps for 1 ms a thousand times:

| Timer | Median | p99 |
|---|---|---|
| tokio | 2.14, 2.14, 2.16 ms | 3.42, 4.37, 2.34 ms |
| timerfd | 1.07, 1.05, 1.09 ms | 1.96, 2.43, 1.25 ms |

Tokio's timer would double the round trip, so delayed frames and worker deadlines use a timerfd.

## Round pacing: built and removed

At 9,200 operations/s per node, `perf` put 38% of a node's samples in the worker's kernel time and 10% in the log thread's. The worker ran a round as soon as any packet arrived. Commit 8225d1f makes a busy worker's thread sleep until a fixed interval after its last round.

The runs used `zonemeta-bench load workloads/peak.toml` for 7 s on three one-core nodes with TLS, alternating the intervals. CPU is the nodes' total over 4 s, per operation. The load average was 65 to 95, so only large differences count.

| Worker batching | Operations/s per node | Interval | CPU µs per operation | Lookup p50 ms | Write p50 ms |
|---|---|---|---|---|---|
| No | 9,200 | None | 76, 83, 88 | 1.9, 1.3, 1.0 | 7.0, 4.3, 3.2 |
| No | 9,200 | 2 ms | 62, 60, 57 | 3.1, 3.2, 3.6 | 8.7, 9.8, 12.7 |
| Yes | 18,000 | None | 43, 39, 50 | 2.7, 4.0, 1.4 | 11.9, 13.2, 10.2 |
| Yes | 18,000 | 0.5 ms | 39, 48, 38 | 6.1, 1.4, 4.3 | 19.6, 8.3, 14.7 |
| Yes | 18,000 | 2 ms | 43, 39, 40 | 4.4, 4.2, 3.6 | 15.2, 14.5, 12.9 |

Another 21 runs at 12,000 operations/s, without worker batching and at load averages of 120 to 175, showed no gain at 1 ms in five runs of six, 9 to 17% at 2 ms and 24 to 30% at 4 ms. Three consecutive paced runs among them, at the highest load averages, rejected 4 to 12% of the operations; the cause was not isolated from the contention.

By itself, pacing saved about a quarter of the CPU time and added 2 ms to each lookup. The worker then gained its own batching of frames and log writes, which delays no lookup. On top of that the gain was within the noise, so pacing was removed. The two halves of the table differ in rate as well, and a worker near saturation batches by itself; pacing deserves another trial on a quiet machine if client system calls dominate a profile.

## Slow and hostile connections

- **Pausing the reader does not bound responses.** Requests already read still get answers, and one lookup can return 700 KB. A full response queue now turns a read's reply into `Overloaded`. A mutation's small reply is always queued, because it may report a commit.
- **That was still not enough.** One round held up to 1,024 such replies before any reached a queue. A test that pipelines 20,000 of these lookups saw the node grow by 273 MiB in one run of nine. The worker now counts returned records against its read budget, and the test passed 20 runs of 20.
- **A cap on handshakes would lock out peers** while idle sockets hold its slots. At the cap, the oldest handshake is cancelled instead.
- **Peers are dialed on demand, without backoff.** A node has about eight peers and sends each a keepalive every 250 ms. `TCP_USER_TIMEOUT` of 1.5 s and a connect timeout of 0.5 s replace a connection before the kernel's retransmission backoff delays a healed partition. These two values are reasoned, not tuned.

## Identity

The role and node ID are a DNS name under `.invalid` in the certificate, because the verifier already parses those names and any CA can issue them. Native clients verify one fixed name that only nodes have, so an address can change without a new certificate. A thread polls the files each second, which keeps the disk out of handshakes. Heartbeats use an HMAC under a shared key in place of DTLS: they need no handshake, and liveness already tolerates replayed datagrams.
