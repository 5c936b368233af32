# An unavailable shard interrupted commands at healthy proxies

**Found by** a model-run review of [the fix for commands at a lost proxy](command-keeps-client-at-lost-proxy.md), which caused it.

**Symptom.** A Rust client had one name for healthy proxies, and its puts timed out on shards without a quorum. In 30 s, 9 of its `create_bucket` calls ended in `outcome_unknown`.

**Cause.** Timeouts that the proxy reported counted as its failure, and after 3 s of failures a change of address interrupted any command.

**Fix.** Only a refusal or silence interrupts a command. All 18,144 commands of the same script then succeeded.

**Cost.** Overlapping commands again keep a client at a proxy that reaches only some shards, because it has one connection per name.

**Test.** `keep_connection_of_command_while_operations_time_out_at_healthy_proxies`.

**Replaced.** The Rust client now has [one peer per address](../client-peers.md), which removed the changes of address that this page describes. `crates/client/tests/core/host_names.rs` has today's tests.
