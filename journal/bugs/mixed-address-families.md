# `admin init` generated a cluster whose nodes could not exchange heartbeats

Found by an independent model-run test of the clients.

## How it showed

`admin init` accepted `127.0.0.1` and `[::1]` together. `bucket create` on that cluster timed out with `retry_later`.
Only the nodes' logs gave the reason.

## Cause

The generated `listen_address` of a node with an IP address is that address, and a node sends heartbeats only within the
address family that it listens on. With `listen_address` edited to `[::]`, the same cluster created the bucket.

## Fix

Each peer has its own sending socket, and no receiver reads the source address. For a peer in the other family, that socket is now bound to the wildcard of
that family. A host without a route to the peer's address logs a warning.

An earlier fix made `admin init` and `admin add-node` refuse mixed addresses. It missed DNS names and edited configurations, and was removed.

## Cost

One route lookup every 2 s for each such peer. A node of 0.2.0 still sends only within its family. A name with addresses of both families must listen on both, as generated configurations do.

## Test

`form_cluster_from_ipv4_and_ipv6_addresses`.
