# A JSON array was read as a lifecycle rule

**Found by** an independent model-run test of input variants.

**Symptom.** The rule `["logs/", "", 86400]` was stored without a prefix, and so expired the whole bucket. Quotas, locations and parts accepted arrays too.
Conversely, `null` was refused in a rule's `id`, `prefix` and `is_paused`, and `--lifecycle-rules` refused a byte order mark.

**Cause.** Serde reads a struct from an array by position. Only the top level of a request was checked.

**Fix.** [`json.rs`](../../crates/protocol/src/codec/json.rs) offers these four structs only as maps, and takes `null` as absent. The binary encodings are unchanged.

**Tests.** `reject_an_array_in_place_of_a_nested_object`, `take_null_in_a_lifecycle_rule_as_absent` and `parse_rules_after_a_byte_order_mark`.
