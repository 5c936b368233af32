# A decommission erased third copies before replacing them

**Found by** an independent model-run test of the operator's tools.

**Symptom.** While a zone was down, the decommission of a live node dropped all of its extra copies at once, even with repair paused.

**Cause.** The planner treated a node that was leaving as lost. A descriptor has only one extra copy, so none can be replaced first.

**Fix.** A complete extra copy stays on a live node until the shard has three voters again, and the decommission names that as its
blocker ([`extra_copies.rs`](../../crates/placement/src/planner/extra_copies.rs)).

**Other places.** The new test still failed after that. The planner also promoted a shard's extra copy to replace the leaving voter,
which turned three copies into two. A live voter now moves only to a node without a copy.

**Cost.** During a zone's outage a decommission may wait, as it already did for standbys. Stopping the node for 10 s gives up its copies.

**Tests.** `keep_extra_copies_of_live_node_until_its_decommission_loses_no_third_copy`. `replace_a_lost_extra_copy` required the old
behavior: its "lost" copy was on a live node. It now stops that node, and keeps its assertions.
