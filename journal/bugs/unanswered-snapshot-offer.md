# An unanswered snapshot offer held its permit

**Found by** the [promise check](../promise-check.md), whose trigger was fixed at the time.

**Symptom and cause.** A worker sends two snapshots at once. An offer to a live node was repeated without end, so two replicas that drop offers, such as while their surveys wait, stopped every other copy from that worker.

**Fix.** A snapshot ends once its offers have gone unanswered for 3 s and two round trips, and the next offer to that follower waits for 3 s. The time is counted in offers sent. None is sent while the repair pacer holds a message or a job reads, so a low repair rate causes no timeout. A receiver answers each repeated offer at once, so the same rule covers one that falls silent midway.

**Cost.** The chunks since the receiver's last commit are sent again.

**Test.** `release_permit_of_offer_that_live_node_does_not_answer`, which timed out before.
