# A tagged encoding beside the positional one

## Problem

With postcard, a released struct can never gain a field. Six enum variants existed only to add one to another, and `stripe_depth` hid in an integer's high bits.

## Options

| Option | Result |
|---|---|
| Protobuf with `prost`, in a last variant of each envelope | Not built. Control messages contain positions, descriptors, catalog entries and maps, and each would need a second type with conversions. The positional forms must stay for 0.3.0 anyway, so every message would exist twice |
| MessagePack, in a last variant of each envelope | Not built. Every `match` on an envelope would see a variant that is only an encoding |
| MessagePack with names, marked by a prefix of the frame | Chosen. One serde type has both encodings, and names cannot collide as numbers do |

The prefix is `80 00`, a zero in two bytes, which postcard never writes.

A field that only the tagged form has must know its format, and serde offers only `is_human_readable`. Using that would have made checksums hexadecimal and
times text, would clamp large timestamps, and would turn an invalid request ID into a closed connection. A thread-local flag is used instead.

The first design dropped such a field silently from a message on the hot path. A dropped condition is a wrong answer. Now any value but the default makes the whole
message tagged, and a request that is tagged for that reason is refused for a node of 0.3.0.

Frames are encoded before their connection's version is known: during a dial, or on another worker. So the conversion for 0.3.0 is one function at the socket's queue,
which a later release can delete.

## Costs

Not measured yet. A tagged message is encoded twice, and repeats its field names. It has no fixed header, so it skips the early rejection in `RequestHeader::parse`
and meets admission only after it is decoded. A bulk operation that proves hot should carry packed records, and get a header.
