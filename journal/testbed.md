# Enforcing a workload's environment on one machine

**Problem.** A failover time means little if a killed node sends RST, keeps its page cache, or has a disk limit
that half of its writes bypass. Current figures and limitations are in [docs/development/testbed.md](../docs/development/testbed.md).
Everything here ran on a shared 32-core virtual machine with Linux 6.18, unless stated otherwise.

## Identifying the sender of a packet

Every loopback connection has the source 127.0.0.1, so a node's connections look like a client's. Only the last
option was built; the others were rejected on paper.

| Option | Assessment |
|---|---|
| A group ID per node, `meta skgid` to set a mark, drop at input | Segments without a socket file (RST, TIME_WAIT, orphans) have no group. Replies to the connecting node need a second mechanism |
| Conntrack mark or SNAT | Covers those, but tracks every packet from the start, also without faults |
| The server binds its source address | Changes the product for the test, and trusts it to do so on every socket |
| A network namespace per node | Addresses are not loopback, so nodes require TLS |
| **A user ID per node, and `ip rule uidrange` to a route with `src`** | Addresses identify both ends of every packet. No hook without faults. The node needs `CAP_DAC_OVERRIDE` |

The default rule for the `local` table precedes all others and must be moved. The first version failed for a second
testbed in the same namespace, because `ip rule flush` keeps rules of preference 0.

## Disk limits

Device throughput under a limit of 8 MiB/s, cgroup v1, one run each. The first column used `dd` with the equivalent
flags.

| Load | Limit on a new cgroup | Limit on the root cgroup |
|---|---|---|
| 256 KiB appends, each synced | 8.6 MiB/s | 8.0 MiB/s |
| 4 KiB appends, each synced (journal commits) | 19.9 MiB/s | 8.0 MiB/s |
| Writeback | 500 MiB/s | 8.0 MiB/s |

The usual setup, a cgroup per node, would let an engine evade the limit by not syncing. As each device has one
user, we set the limit on the root cgroup. That rule outlives the loop device's attachment, so the cleanup process
keeps the device open until it has removed the rule.

An operation limit counts flushes and journal blocks: at 300 IOPS, 143 overwrites or 51 appends can be synced per
second. At 3,000 IOPS a log can therefore sync at most 1,500 times per second, and 500 if its file grows.

cgroup v2 has no limit on the root, but attributes writeback to the node. We checked it in QEMU (software
emulation, Debian's Linux 6.1): all tests pass, and under 8 MiB/s `sync_file_range` reached 8.0, writeback 7.3 and
`fdatasync` 6.8 MiB/s. Emulation was too slow to measure how much journal traffic escapes.

## Order of a power loss

`nft` takes 40–57 ms. If it ran first, a node would have that long to finish its syncs, which would hide an
acknowledgement sent before the sync. If SIGKILL came first, the kernel would send FIN. So the order is SIGSTOP,
then the shutdown and `nft` concurrently, then SIGKILL. Opening with SIGSTOP also gives all zones the same moment.

Wrong guess: that unsynced data stays in the page cache for 30 s. The test "unsynced data is lost" failed in 2 of
25 runs beside the memory test and in 0 of 25 alone. Reclaim in one cgroup wakes the flusher threads of all devices:
an idle node's dirty 1 MiB was written each of 4 times that another node reached its limit. Such data survives a real
power loss too. The test now reads the device's counters, requires the loss whenever nothing was written, and fails
if something was written in all 5 attempts, as it would be if the shutdown flushed.

## Slow syncs

`LD_PRELOAD` misses raw system calls, `dm-delay` delays every write, and a delay in our file system trait misses
RocksDB; none was built. Seccomp user notification sees every call and needs no root. It added 53, 69 and 175 µs per
sync in three runs, so only targeted nodes get the filter. A 10 ms delay gave 11.3 ms per write and sync.

## Starting and cleaning up

`pre_exec` forces `fork`, which copies the load generator's page tables in the middle of a run. Instead a thread
sets its own affinity and seccomp filter and calls `posix_spawn`; `sh` joins the cgroup and `setpriv` changes the user.

A parent-death signal belongs to one thread and is lost when the node calls `exec` from another. Signal handlers miss
SIGKILL. A shell that waits for its pipe to close covers drop, panic and all signals with one code path. Nodes are in
one such shell's process group, so it kills them with `kill 0` and cannot hit a reused process ID.

## Packet limits and loss

The kernels that we test on have no `netem`, so the nodes and clients still add the delay themselves. HTB with a minimum packet size of
60,000 bytes counts packets instead of bytes, and has a class per node, which the earlier script's `tbf` had not. A loopback packet passes
only one queue, so a packet between two nodes counts at its receiver. Version 0.1.0 collapses alike, within 2 s, behind one queue of 12,000
packets/s and behind nine of 1,333.
