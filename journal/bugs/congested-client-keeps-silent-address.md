# A skipped change of address was not tried again for 15 s

**Found by** a model-run review of [the failover within one name](name-stays-at-isolated-proxy.md), and an independent model-run test of the clients.

**Symptom.** A congested client whose second proxy went silent 4 s after its first had no answer for 15.4 s. That was shown only in virtual time.
On real processes, a client whose name's only address was replaced in DNS at a zone's loss had no success for 15.5 s.

**Cause.** Only the start of the suspicion requested a change. Congestion suppressed that request, or the cached result of the name had no other address.

**Fix.** From 5 s of silence on, the client requests the change every second, congested or not. The DNS case then took 5.5 to 6.7 s.

**First attempt.** With timeouts of 50 s, the congested client still waited 13.2 s: calls that had only waited for the window counted as interrupted by the previous change.
Now only a call that has lost a copy counts.

**Cost.** Under congestion, a response that takes over 5 s to arrive can be interrupted once. An interrupted call still keeps its next connection for up to 15 s.

**Tests.** `leave_second_silent_address_under_congestion`, the test after it, and `leave_silent_address_after_its_name_gains_another`.

**What remained.** A second proxy that goes silent before it answers a repeated call looks like one that sends a large response. The client stays for that call's timeout, from 5 to 15 s.

**Replaced.** The Rust client now has [one peer per address](../client-peers.md), which removed the changes of address that this page describes. `crates/client/tests/core/host_names.rs` has today's tests.
