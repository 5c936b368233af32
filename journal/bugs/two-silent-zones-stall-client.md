# A client that waited for nodes of two zones stopped all its calls

**Found by** the simulator's lasting faults.

**Symptom.** A zone was paused, and 10 s later one more node. Every shard had a leader within 1 s, but one client sent only one request every 2 s, always to
the same paused node, and none to any other shard. In another run, no report of a healthy node reached the controller for 60 s, so no rebuild started. That run
passes with the fix, but its trace was not followed to this cause.

**Cause.** Unanswered requests to several zones look like a queue on a shared path, so the client backs off, and postpones pings and suspicion until its next send time.
A waiting call took each send time first, which renewed the backoff. The node therefore never became suspect, and no request went to a node that would have answered.

**Fix.** The backoff delays the ping and the suspicion of a node by at most 4 s. It still delays reconnections without limit.

**Cost.** Behind a shared queue of over 4 s, a client sends one more ping per node and suspects it.

**Test.** `reach_third_voter_under_steady_load_while_both_others_are_silent`.
