# The Rust client kept dialing a node's former address

**Found by** the model that made [an earlier fix](client-resolves-names-late.md), which left this case.

**Symptom.** A dial that began with a stale result of the resolver lasted 15 s if that address was silent.

**Cause.** Nothing compared a pending dial with the name's later results, and the core replaces a silent connection late, to spare congested nodes.

**Fix.** A dial ends within 250 ms once the name has none of its addresses.

**Tests.** `test_end_the_dial_of_a_former_address`.
