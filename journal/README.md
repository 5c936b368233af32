# Journal

One file per design decision, with its options, runs and wrong guesses. An entry describes the code of its time.
[`bugs/`](bugs) has one file per bug, named after its symptom.

- [Admission control](admission.md)
- [Applications that repeat every failed call](application-retries.md)
- [Manifests that cannot regress](backup-manifests.md)
- [The requests of many backup processes](backup-processes.md)
- [Backup and restore](backup.md)
- [Measuring the baseline](baseline.md)
- [Batching requests, frames and log writes](batching.md)
- [The load generator](benchmark.md)
- [The restart of a process must not wait](boot-marker.md)
- [One descriptor per bucket, and versioning for an existing bucket](bucket-descriptors.md)
- [Memory and work for each bucket in each shard](bucket-memory.md)
- [Bulk scans](bulk-scans.md)
- [Measuring capacity](capacity.md)
- [Catalog reads at every node](catalog-reads-at-every-node.md)
- [The change feed](change-feed.md)
- [The memory of connections that stall](connection-memory.md)
- [The controller's traffic has a budget](controller-traffic.md)
- [The cost of the link and election fixes](cost-of-link-and-election-fixes.md)
- [The cost of the outage and resource fixes](cost-of-outage-and-resource-fixes.md)
- [Dating changes with a voter down, or after a pause](dating-changes.md)
- [The assumptions are wider than their goal](assumptions.md)
- [History checker](checker.md)
- [Zone losses during churn, on real processes](churn-on-real-nodes.md)
- [Client failover](client-failover.md)
- [One client peer per IP address](client-peers.md)
- [One choice of endpoint per client](one-endpoint-choice.md)
- [Flow control in the client](client-flow-control.md)
- [One cluster per ID: explicit bootstrap, IDs in certificates, and the inventory](cluster-identity.md)
- [Why a failover took up to 34 s on 600 nodes](congested-nodes.md)
- [Spacing writes on a congested network](congestion.md)
- [Containers, probes and the boot marker](containers.md)
- [How the controller changes the map](controller.md)
- [Nodes of unequal speed](core-speed.md)
- [Damaged blocks](damaged-blocks.md)
- [Empty, old and corrupt disks](damaged-disks.md)
- [Small requests as datagrams](datagrams.md)
- [Bytes per record, and data beyond memory](density.md)
- [Dropping cluster version 5](dropping-version-5.md)
- [Finding hot keys and slow requests](diagnosis.md)
- [Two processes of one node](duplicate-processes.md)
- [The state engine](engine.md)
- [The unbatched path](event-loop.md)
- [Failover with slow disks, gray failures and restarts](failover.md)
- [A standby failed with its voter's host](failure-domains.md)
- [Measuring the fault workloads](fault-measurements.md)
- [The figures of release 0.1.0](figures-0.1.0.md)
- [One set of intervals for processor and network](flow-control.md)
- [Full disks, and the checkpoint livelock](full-disks.md)
- [Garbage holds](garbage-holds.md)
- [Garbage collection](garbage.md)
- [The Go module and the asyncio client](go-and-asyncio-clients.md)
- [gRPC, Python, the dashboard and backups](interfaces.md)
- [The I/O scheduler](io-scheduler.md)
- [Running hundreds of real nodes](large-clusters.md)
- [One small file disabled the last intact rows](last-intact-rows.md)
- [Retries that keep the attempt in progress](late-answers.md)
- [The latency tail of `production.toml`](latency-tail.md)
- [Leaders without support](leaders-without-support.md)
- [Measuring the goals of 0.4.0 on nine nodes](nine-node-measurements.md)
- [Processor time of a survivor](survivor-cpu.md)
- [Shedding the leaders of an overloaded node](leader-shedding.md)
- [Review against libraries and Linux](library-review.md)
- [Lifecycle rules](lifecycle.md)
- [The cost of listings](listings.md)
- [Liveness and leases](liveness.md)
- [The shared log](log.md)
- [Space, splits and hot ranges in a long outage](long-outage.md)
- [The longest client delay](longest-delays.md)
- [Moving and removing replicas](moves.md)
- [Scaling a node with its cores](multi-core.md)
- [An independent check of the checkers' exemptions](exemption-review.md)
- [The waits that remain](necessary-waits.md)
- [`not_committed` must stay final across a recovery](not-committed-after-recovery.md)
- [Versions, uploads and import](object-model.md)
- [An old disk must not vote](old-disks.md)
- [One table of operations, and one function for changes of a key](operation-table.md)
- [Telling the operator the truth](operator-status.md)
- [Request outcomes](outcomes.md)
- [Partitioning and initial placement](partitioning.md)
- [The peak through a zone's loss, on separate machines](peak-on-separate-machines.md)
- [Congested regions](congested-regions.md)
- [The node's duties leave the worker](node-duties.md)
- [One verdict on a node's health](one-health-verdict.md)
- [A send window for each peer link](peer-send-window.md)
- [A floor for the send window](window-floor.md)
- [The planner](planner.md)
- [A profile-guided build](profile-guided-build.md)
- [Promise check](promise-check.md)
- [The proxy](proxy.md)
- [Recovering a lost quorum](quorum-recovery.md)
- [Raft library](raft-library.md)
- [One range of versions and IDs per recovery epoch](recovery-epochs.md)
- [`admin recover` took silence for destruction](recovery-fences.md)
- [Catch-up by changed rows](recovery.md)
- [The checks before release 0.4.0](release-0.4.0.md)
- [The replication cycle](replication-cycle.md)
- [CPU per request](request-cpu.md)
- [The memory of requests](request-memory.md)
- [One memory pool](memory-pool.md)
- [Reads that miss every cache](resumable-reads.md)
- [The grace period and the outcome retention as cluster settings](retention-periods.md)
- [One interface for rollback protection](rollback-protection-interface.md)
- [The roofline of zone-loss capacity](roofline.md)
- [PutBucketVersioning in the S3 gateway](s3-gateway.md)
- [Surviving a zone's loss while a node is down](same-zone-standbys.md)
- [Scripted scenario tests](scenario-tests.md)
- [The seeds of release 0.4.0](seeds-0.4.0.md)
- [Intervals behind a short network queue](short-queues.md)
- [Recoveries in the simulator](simulated-recovery.md)
- [The simulator](simulator.md)
- [Sizing for 30 and 100 billion objects](sizing.md)
- [Slow, lossy and partly connected networks](slow-networks.md)
- [Long runs on real processes](soak.md)
- [Splits and balancing while a zone is down](splits-during-outage.md)
- [Splits](splits.md)
- [A tag edit that undoes a relocation](stale-edits.md)
- [Staying writable after a second failure](standbys.md)
- [Processor time of the engine and the read path](storage-cpu.md)
- [Many gRPC calls on one stream](streaming-grpc.md)
- [The structure review before 0.1.0](structure-review.md)
- [Two reviews of the structure of 0.4.0](structure-review-0.4.0.md)
- [Superseded figures](superseded-figures.md)
- [Sustained load through a zone's return](sustained-load.md)
- [A tagged encoding beside the positional one](tagged-encoding.md)
- [Committing on an incomplete replica](tail.md)
- [A tail starts at the latest entry that the third zone has](tail-starts.md)
- [A split beside a missing voter is prepared first](prepared-splits.md)
- [Outages beside two failures that remain](remaining-outages.md)
- [Enforcing a workload's environment on one machine](testbed.md)
- [Named credentials](tenants.md)
- [An independent trial of tenants, diagnosis, containers and clients](operations-trial.md)
- [Text in records](text-records.md)
- [Where the time goes on nine nodes](time-nine-nodes.md)
- [Where the time goes on 600 nodes](time-600-nodes.md)
- [TLS records outside rustls](tls-records.md)
- [Transport and threads](transport.md)
- [Typed states for a replica's data and a follower's progress](typed-states.md)
- [Uncached reads: direct I/O and io_uring](uncached-reads.md)
- [Upgrades without an outage](upgrades.md)
- [Usage and quotas](usage-and-quotas.md)
- [Versions across bucket recreation](versions.md)
- [Assigning shards to workers](worker-assignment.md)
- [The worker's time outside the engine](worker-cpu.md)
- [What survivors do when a zone returns](zone-return.md)
