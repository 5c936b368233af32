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

Only the last was built. The same rule freezes stored types; see below.

The operator raises the cluster version. Raising it when the last node has upgraded would leave no time to find a reason to roll back. Each node stores the version before it acts on it, because an old binary takes an unknown log entry for corruption, and would abandon its disk.

One gap remains. A node that is rolled back within seconds before `admin upgrade` still counts by its last report. It stops when it learns of the new version, but a peer may send it a new message first.

## Result

`scripts/check-upgrade` with three nodes at 27,600 operations/s: nine restarts and the switch failed none of 2,347,586 operations, and no shard was unwritable for over 0.17 s. An earlier run at 9,000 operations/s, on 22 cores with a load average of 50, answered 57 of 764,425 with `retry_later` around the last restart.

At `b942f67`, one run on five reserved cores again failed none of 2,347,586. Until then the patch had inserted its variants before the last one of `FrameBody`, which renumbered a message that the check never sends.

## Stored types and wire types

`ShardDescriptor`, `BucketInfo`, `Location`, `WriteOutcome` and about twenty other types of `protocol` are both sent and
stored. `Mutation` is stored too, which is easy to miss: its encoding is hashed into request digests. Only the fixture
would have noticed a change, and only in a variant that it happens to contain.

| Option | Assessment |
|---|---|
| A second copy of each type, with conversions | Each put would copy its locations and metadata for the digest. Nothing would keep a wire type out of a row, or the copy from changing |
| Golden bytes of hand-written values | They miss a variant or a nested type that nobody listed |
| **A `Stored` bound on the encoder, implemented by a macro that also traces the layout** | No cost at run time. An undeclared type does not compile, and `serde-reflection` finds every nested field and variant |

Only the last was built. The types are thus still shared where they are equal, and one is copied when its wire form first
has to differ. Packed records, row keys and digests have no serde layout, so they have golden bytes.
