# One command kept all calls of a client at a lost proxy

**Found by** an independent model-run test of the clients.

**Symptom.** A Rust client had one name for three proxies. With a `create_bucket` in progress at its zone's loss, no put succeeded for 15.8 s.
With `get_status` or `list_buckets` every second, none succeeded for as long as the zone was cut off.

**Cause.** These calls [keep their connection](name-stays-at-isolated-proxy.md). The skipped change of address was not tried again, and overlapping commands prevented it for ever.

**Fix.** Once the proxy has [refused calls or been silent](healthy-proxy-interrupts-commands.md) for 3 s, commands no longer keep the connection if other calls wait. After 10 s of failures each is interrupted only once, so it completes even if all proxies refuse.
The reproducing script then saw 5.9 to 7.2 s with nine proxies.

**First attempt.** A command was never interrupted twice, and skipped changes advanced the backoff. With three proxies in the zone that was cut off, the script still saw 11.6 s.

**Cost.** An interrupted creation or deletion of a bucket ends in `outcome_unknown`, as it does with a list of addresses.
From 3 to 10 s after all proxies begin to refuse, the commands of a client with other calls can time out.

**Tests.** `leave_failed_address_despite_command_while_other_calls_wait`, `leave_second_cut_off_address_despite_interrupted_command` and `interrupt_command_once_while_all_addresses_refuse_other_calls`.

**Replaced.** The Rust client now has [one peer per address](../client-peers.md), which removed the changes of address that this page describes. `crates/client/tests/core/host_names.rs` has today's tests.
