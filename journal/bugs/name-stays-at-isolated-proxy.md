# A name for several proxies kept the Rust client at one that was cut off

**Found by** an independent model-run test of the clients.

**Symptom.** A client's only endpoint was one host name for three proxies. One zone was cut off from the others, but not from the client. The S3 gateway had no success for the 45 s of the partition,
and commands failed if they dialed that zone's address. With the proxies listed by address, nothing failed.

**Cause.** The client has one connection per endpoint, so the next proxy after a refusal was the same one. A dial [avoided an address](name-with-several-addresses.md) only after a failed handshake.

**Fix.** After a refusal, the core emits `Effect::ChangeAddress`. If the name has another address, the host closes the connection, and the next dial puts the refusing address last.
The interval between changes grows from 25 ms to 2 s. A connection stays while it carries an operator's command, which a proxy serves even if no shard answers, or a bucket's creation or deletion.
In both variants of the reproducing script, no call then failed from 10 s after the partition on.

**Cost.** Calls in progress on the closed connection are repeated under their request IDs. While all proxies refuse, a busy client dials every 2 s.

**Tests.** `leave_cut_off_addresses_of_one_name`, the three tests after it, and `leave_demoted_address_only_if_name_has_another`.

## A silent proxy

**Found by** the same test. A running client with such a name needed 16 s to leave a proxy whose packets were dropped, and 32 s to leave a stopped one. By address, it needed under 1 s.

**Cause.** A silent connection is replaced only after 15 s, and the next dial began at the same address, which had completed its handshake.

**Fix.** Suspicion of a proxy changes the address too. Within 15 s it does so again only without congestion, and once the calls that it interrupted have ended. A dial that is silent for 3 s also changes it, as does the replacement of a silent connection, for which a command waits. The reproducing script then saw under 1 s.

**First attempt.** Every suspicion and each further 3 s of silence changed the address. An independent model-run review found that a response that took over 3.3 s to arrive then never completed.

**Second attempt.** Suspicion changed the address at most once in 15 s. Two further reviews found that a zone's loss 2 s after a proxy's pause of 0.6 s then stopped the client for 15.4 s. It now takes under 1 s.
A congested client [needs 5 s](congested-client-keeps-silent-address.md).

**Cost.** With such a name, a proxy's pause of 250 ms costs each client a handshake, and repeats its calls, as it does with a list of addresses.

**Tests.** `leave_silent_addresses_of_one_name`, `complete_slow_response_after_one_change_of_address`, `leave_second_silent_address_once_repeated_calls_have_completed` and `repeat_command_at_next_address_only_after_long_silence`.

## A proxy that reaches only some shards

**Found by** the same test. A proxy that reached one of six nodes stayed ready, so it refused nothing. With one name, half of the keys failed on every read for as long as the fault lasted.

**Fix.** A `retry_later` or `outcome_unknown` that took at least half of the operation's timeout changes the address too, unless the client's window is congested. A quicker one may mean overload, which a new connection would worsen.

**Cost.** While a shard is unavailable everywhere, a client with such a name reconnects about once per timeout. Its other writes that wait for that shard then end in `outcome_unknown` instead of `retry_later`.

**Test.** `change_address_of_one_name_after_timeout_at_proxy_but_not_after_rejection`.

**Replaced.** The Rust client now has [one peer per address](../client-peers.md), which removed the changes of address that this page describes. `crates/client/tests/core/host_names.rs` has today's tests.
