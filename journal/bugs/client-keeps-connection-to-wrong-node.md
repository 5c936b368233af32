# A client kept its connection to the wrong node after host names exchanged addresses

Found by an independent model-run test of the clients.

## How it showed

Nodes with host names restarted and got each other's IP addresses, as in a container network. From 20 to 60 s later, a running
Rust client and a proxy failed 88% and 79% of their calls if all six nodes had restarted, and 30% and 27% if only the two of one
zone had. A new client failed none, and neither did the running ones if the new addresses were unused before.

## Cause

The client redialed with the resolver's cached address, and reached another node of the cluster. It keeps such a connection,
because a node that has replaced a removed one may be its only source of a newer map. Here the map was right and stayed the same.
The wrong node answered every request with a redirect, so it never became suspect, and nothing dialed the name again.

## Fix

A connection whose `Hello` names another node ends at the first request after 2 s. That leaves time to fetch a map, and the next
dial resolves the name again. Refusing the connection at once would strand a client whose nodes were all replaced at the same addresses.

Two voters that exchanged their registered addresses had the same effect: 53 of 89 calls failed. Here the map was stale, but each
redirect named a known member. The redials alone ended the failures, but left calls at about a second each. A redirect to the
address that sent it now refreshes the map.

## Cost

While a registered address belongs to another node, a client that uses it reconnects every 2 s.

## Test

`redial_address_at_which_other_node_has_answered` in `crates/client/tests/sockets.rs`, and
`refresh_map_when_address_redirects_to_itself` in `crates/client/tests/core/reachability.rs`.
