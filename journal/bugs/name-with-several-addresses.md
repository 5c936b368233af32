# A silent first address hid the other addresses of an endpoint's name

Found by an independent model-run review of the name resolution fixes, from a lead of the test of the clients.

## How it showed

One name had the addresses of three nodes, and was the only endpoint. The node at the first address failed.

| Fault | Command | Python client |
|---|---|---|
| Its packets are dropped | Each exited with 5 after 5 s | Served, but each new connection lost a share of its attempt |
| Its process hangs | Each exited with 5 after 5 s | Each call ended in `outcome_unknown` after 10 s |

## Cause

Every dial began at the first address. The Rust dial gave it 20 s, but the client closes a silent dial much earlier and starts again.
The kernel accepts connections for a hung process, so neither client ever saw a reason to try the second address.

## Fix

A Rust dial tries one more address every 100 ms, and takes the first TCP connection. For 30 s, later dials put an address last if it
completed no handshake. The handshakes themselves do not race: a node could then get two links from one peer, and keep the wrong one.

The Python client puts an address last after a failed connection or an unresponsive attempt, and closes its idle connections.

## Cost

A round trip of over 100 ms opens surplus TCP connections, which close at once. A client can stay at a less preferred address.
A name with one address is not affected.

## Test

The tests of `crates/transport/src/connector.rs`, and `test_leave_the_first_address_of_a_host_when_it_fails` in
`python/tests/test_name_resolution.py`.

**Replaced.** The Python client now has [one peer per address](../client-peers.md#the-python-clients), which removed the rules on this page. `python/tests/test_endpoint_selection.py` has today's tests.
