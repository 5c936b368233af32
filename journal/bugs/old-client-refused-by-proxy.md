# A client of 0.2.0 could not reconnect to an upgraded proxy

Found by an independent model-run test of the clients. It was a regression, and no release had it.

## How it showed

A running S3 gateway of 0.2.0 failed every request with "the remote cluster_id is …; expected 0" once its proxy had been upgraded.
A command of 0.2.0 never failed over from a new proxy that was cut off. With proxies of 0.2.0, both worked.

## Cause

A client of 0.2.0 names the cluster of its map in each `Hello`. Behind proxies that map is empty, so every connection after the first
answer names cluster 0. Proxies have since begun to name their cluster, and both ends refused the mismatch. A first connection names
none, so each single command worked.

## Fix

A proxy reads the caller's `Hello` before it sends its own, and names no cluster to a caller that names cluster 0. Accepting that ID
would not suffice, because the old client also checks the answer. The project's dialers send first, so this adds no round trip.

That first fix caused a regression: a caller that reads before it sends, which 0.2.0 and nodes accept, waited until the proxy closed the connection.
A rerun of the reproductions of an independent model-run test of the limits showed it. A proxy now waits for 1 s, and then sends its `Hello` anyway.

## Cost

As with proxies of its own release, a client of 0.2.0 does not verify a proxy's cluster. If its `Hello` is delayed by over 1 s, it must dial again.

## Test

`accept_later_connections_of_client_of_version_5` in `crates/cli/tests/end_to_end/proxy.rs`, and
`send_hello_of_proxy_to_caller_that_reads_first` in `crates/transport/tests/handshake.rs`.
