# A name for several proxies kept the Rust client at one that was cut off

**Found by** an independent model-run test of the clients.

**Symptom.** A client's only endpoint was one host name for three proxies. One zone was cut off from the others, but not from the client. The S3 gateway had no success for the 45 s of the partition,
and commands failed if they dialed that zone's address. With the proxies listed by address, nothing failed.

**Cause.** The client has one connection per endpoint, so the next proxy after a refusal was the same one. A dial [avoided an address](name-with-several-addresses.md) only after a failed handshake.

**Fix.** After a refusal, the core emits `Effect::ChangeAddress`. If the name has another address, the host closes the connection, and the next dial puts the refusing address last.
The interval between changes grows from 25 ms to 2 s. A connection stays while it carries an operator's command, which a proxy serves even if no shard answers, or a bucket's creation or deletion.
In both variants of the tester's script, no call then failed from 10 s after the partition on.

**Cost.** Calls in progress on the closed connection are repeated under their request IDs. While all proxies refuse, a busy client dials every 2 s.
Only a refusal changes the address: a proxy that some shard still answers keeps its callers.

**Tests.** `leave_cut_off_addresses_of_one_name`, the three tests after it, and `leave_demoted_address_only_if_name_has_another`.
