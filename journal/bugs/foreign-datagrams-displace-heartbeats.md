# Foreign datagrams displace heartbeats

**Found by** a model that read the code, and confirmed on a local cluster of three nodes.

**Symptom.** One node's heartbeat port got 30,000 unauthenticated datagrams of 200 bytes per second, for 8 s. Its kernel dropped 186,930 datagrams, heartbeats among them, and the node lost all its leaders.

**Cause.** The liveness thread sleeps for 25 ms between reads, to save an idle node's processor time. The socket's buffer holds only a few hundred datagrams.

**Fix.** For one second after it has refused a datagram, the thread waits on the socket instead of sleeping (`receive_wait.rs`). The same test then dropped 756 datagrams, and the node kept its four leaders (one run each).
A larger buffer would depend on `net.core.rmem_max`.

**Cost.** One wakeup per datagram while foreign ones arrive. More than one core can verify still displaces heartbeats, and the node then fails over like a lossy one.

**Test.** `wake_for_each_datagram_only_after_refusal`.
