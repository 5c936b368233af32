# One diverged shard crashed its nodes in a loop

**Found by** an independent model-run test, as a result of [two processes of one node](returning-original-splits-shard.md). Both healthy nodes aborted at each start, and once no key was readable.

**Cause.** A second leader in a term, an acknowledgement beyond the leader's log and an inapplicable membership change were assertions. A panic aborts the process, and the cause was in the logs.

**Fix.** Each is checked before it changes anything, and quarantines only that replica, as does a committed entry that cannot be decoded. For any other panic in a replica, the panic hook records the
shard in the runtime directory. After two such panics in 10 minutes, the next process starts those replicas in quarantine.

Catching the panic in the process was rejected: a replica that stops halfway through applying has an applied index that the engine lacks, and the next checkpoint would make the disk corrupt.
A quarantined replica keeps sending `Release`, because its node stays live, so its followers would otherwise stay bound to it.

**Tests.** `failed_replicas.rs` in the scenarios, and `quarantine_shards_only_after_repeated_recent_panics`. A quarantine fails a simulator run, as the assertions did.

**Cost.** A shard with a quarantined replica has two voters and no standbys until an operator acts.
