# `admin init` generated a cluster whose nodes could not exchange heartbeats

Found by an independent model-run test of the clients.

## How it showed

`admin init` accepted `127.0.0.1` and `[::1]` together. `bucket create` on that cluster timed out with `retry_later`.
Only the nodes' logs gave the reason.

## Cause

The generated `listen_address` of a node with an IP address is that address, and a node sends heartbeats only within the
address family that it listens on. With `listen_address` edited to `[::]`, the same cluster created the bucket.

## Fix

`admin init` and `admin add-node` refuse a host if another node has an IP address of the other family. `localhost` counts as IPv4.

Generating `[::]` instead would expose a node on interfaces that the operator did not name, and `add-node` cannot change the
existing nodes.

## Cost

`add-node` cannot see the other nodes' `listen_address`, so it also refuses an IP address for a mixed cluster whose configurations were edited to `[::]`.
A DNS name is accepted. Names are not resolved, so one that has only addresses of the other family still shows only in the logs.

## Test

`refuse_hosts_with_different_address_families`.
