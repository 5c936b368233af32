# Upgrades without an outage

## Problem

Nodes and clients demanded equal wire versions, so the runbook's rolling upgrade could not cross one. With positional encoding, nearly every release has a new version.

## Options

| Option | Why not |
|---|---|
| Tagged fields, as in protobuf | Every message and stored type changes, and admission parses request headers by position |
| A version per connection, with an encoder for each | Frames are queued before the handshake ends. Log entries outlive the connection anyway |
| A version per frame | It needs a decoder for each version of each type |
| Append enum variants only, and send them once a cluster version allows it | Chosen. Nothing changes on the request path. A new field costs a new variant |

Only the last was built. Stored types are therefore still shared with the wire: the same rule freezes both.

The operator raises the cluster version. Raising it when the last node has upgraded would leave no time to find a reason to roll back. Each node stores the version before it acts on it, because an old binary takes an unknown log entry for corruption, and would abandon its disk.

One gap remains. A node that is rolled back within seconds before `admin upgrade` still counts by its last report. It stops when it learns of the new version, but a peer may send it a new message first.

## Result

`scripts/check-upgrade` with three nodes at 27,600 operations/s: nine restarts and the switch failed none of 2,347,586 operations, and no shard was unwritable for over 0.17 s. An earlier run at 9,000 operations/s, on 22 cores with a load average of 50, answered 57 of 764,425 with `retry_later` around the last restart.
