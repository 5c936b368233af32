# A client with two proxies of 0.2.0 never connected

**Found by** an independent model-run review of [the rule for a client's cluster](command-uses-other-cluster.md), on real processes.

**Symptom.** A command whose `--endpoint` named two proxies of 0.2.0 failed with "the node has not joined a cluster yet". With one of them, it worked.

**Cause.** Such a proxy names no cluster in its handshake, and the rule took it for a joining node.

**Fix** ([`identification.rs`](../../crates/client/src/identification.rs)). An endpoint that names neither a cluster nor a node is used, as before that rule.

**Cost.** A client cannot tell which cluster a proxy of 0.2.0 serves.

**Test.** `use_several_proxies_that_name_no_cluster`.
