# One table of operations, and one function for changes of a key

## Problem

A design review of 0.3.0 by a model counted `list_parts` in 25 source files. Access, validation, two memory estimates, the bucket's name and
the routing through proxies each had a `match`, most with a wildcard, so a forgotten operation compiled. HTTP and gRPC had a table each.

## Options

| Option | Result |
|---|---|
| A trait, and a struct for each operation | Half of the variants have inline fields. Every caller and test would change, and each method would still need a `match` |
| One function that returns a struct of all properties | `is_read` would compute a put's size, and encode a `CallShard` |
| **A macro that makes one method of each column** | Chosen. A row is in one place, a missing row does not compile, and a caller evaluates one column |

Writes of a key have a second table, because they share the variant `Write`. The client's choice of a task stays a `match`, since
`protocol` cannot name those types. No variant moved, so the positional encoding is the same. The two memory estimates now agree on a
request's size, which changes some charges by the length of a key or a token. I did not measure speed.

## Result

`update_metadata` took 12 source files, with Python, the checker and the simulator. It was a favorable case: it reuses the output of a
relocation, which I had renamed to `Revised` for it, and the version gate of the new conditions. The checker had learned one commit earlier that a
write can end in `no_such_key`, and the batch method in Python followed with two more files. An operation with a request of its own to the nodes needs more.

## Changes of a key

`apply_key_change` takes an enum whose variants hold the replaced and the stored rows. A struct of two optional records and a kind could not
describe a delete that promotes an old version, and its kind would have had no reader yet. The function returns the released locations, so
each field is in use. It borrows everything, and a put allocates what it did before.
