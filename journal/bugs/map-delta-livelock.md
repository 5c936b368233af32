# Late answers to reports repeated the same map delta indefinitely

**Found by** an independent model-run test on 600 nodes, and then on 30 with links of 1 MB/s. After 1,248 shards had changed, the controller's leader sent up to 62 MB/s for 35 s, and the shards on its voters' machines had outages of up to 15 s.

**Cause.** Every answer carried up to 1,000 changes. A report had one attempt of 1 s, so a late answer was discarded, and the next report requested the same changes. Followers then relayed those answers through the replication queue. The simulator retried reports, and so accepted late answers.

**Fix.** [A budget at the controller, and pages that spread from node to node](../controller-traffic.md). A node has one report in progress and accepts its late answer, in the server and in the simulator alike. Pages and plans are bounded in bytes.

**The same mistake elsewhere.** Each answer listed all drained nodes, and now omits lists that match the report's digest. Each map change made every node send a report of arbiters, which the answer now makes unnecessary. Reports of damage and of the catalog's limit were retried while the next one started. A waiting split polled every 50 ms, and now doubles that interval up to 1 s.

**Cost.** A split can be reported up to 1 s later. Before cluster version 8, a large burst takes longer to reach every node.

**Tests.** `limit_the_bytes_of_deltas_for_all_nodes_together`, `send_no_report_while_one_is_outstanding_and_apply_its_late_answer`, the scenarios of `map_sync.rs`, `limit_the_size_of_the_descriptors_that_a_plan_changes`, `poll_a_pending_split_less_and_less_often`.
