# The Python client served nothing while its first name server was lost

Found by an independent model-run test of the clients.

## How it showed

The endpoints were host names, and the first server of `resolv.conf` fell silent with one zone. Each lookup then took 5 s.
Every call failed with "resolving … timed out", for the 49 s of each of two runs. With intact name servers, none failed.

## Cause

An attempt waited 2 s for its lookup and moved to the next endpoint. When it returned, it discarded the finished lookup and
started another. The [Rust resolver](../operator-status.md) had the same bug earlier.

## Fix

A name keeps its latest addresses. A new connection waits up to 100 ms for a fresh lookup, and then uses them. The first call of
a process starts a lookup for every endpoint, because a failover would otherwise need 5 s for each new name. In the same case,
the first call took 2.4 s, and none failed.

## Cost

One short-lived thread per named endpoint at the first call.

## Test

`python/tests/test_name_resolution.py`.
