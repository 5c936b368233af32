# One node's packet queue grew for as long as a zone was down

**Found by** a model-run review that repeated `keep_serving_when_machines_run_out_of_packets` with other seeds. In two of eight, a slow machine's queue grew to 1 or 2 s,
only 80% of the operations succeeded, and shards were unwritable for over 12 s.

**Cause.** Frames are 200 ms apart while a node's links queue, but returned to 72 ms from a delay of 214 ms. That rule is for a queue that all nodes share.
At a single node it added frames just when the queue was longest: they took a third of its packets.

**Fix.** The interval shortens only by the delay that both nodes have.

**Result.** Those two seeds give 96 and 99%. Of twelve seeds, eleven reach the test's 90%, and the other 87%. At 2,500 packets/s, ten reach its 99.9%, and the others 99.5 and 99.8%.

**Not kept.** Clients that send a reported node no pings and no retries, and reports that last 2 s whatever the number of calls. Neither changed the worst seeds.

**Cost.** Behind one node's long queue, a commit that needs the node takes up to 0.26 s longer.

**Test.** `space_frames_furthest_behind_a_shared_queue_of_moderate_length` has the two new cases.
