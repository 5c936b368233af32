# A new client stayed at a hung address of a name

**Found by** an independent model-run test of the clients.

**Symptom.** One of a name's three proxies or nodes was stopped with SIGSTOP. Every command that dialed it exited with 5, and a new Rust client's first put took 16 s.

**Cause.** The client changed an address only once it knew that its endpoints were proxies, which takes an answer.

**Fix.** A seed's dial that completes no handshake within 3 s changes the address too. The reproducing commands then succeeded in 3.7 to 4.7 s on a busy machine.
A seed's connection stays after its handshake, because a large page of the map could otherwise never arrive.

**Cost.** If a seed's name has several addresses, a handshake of over 3 s [takes further dials](slow-handshake-never-completes.md). Little of a command's default timeout remains after a hung address.

**Tests.** `leave_hung_address_of_one_name_before_first_answer` and `keep_address_of_seed_during_slow_first_page`.

**What remained.** The client has one dial per endpoint at a time, so two hung addresses take 8.8 s in virtual time, beyond the default timeout of 5 s.

**Replaced.** The Rust client now has [one peer per address](../client-peers.md), which removed the changes of address that this page describes. `crates/client/tests/core/host_names.rs` has today's tests.
