# A garbage ID beyond the last shard was retried until its timeout

**Found by** an independent model-run test of the limits, with a crafted ID. The call ended in `outcome_unknown`.

**Cause.** The client checked only the ID's checksum and length. The last shard answered `WrongShard`, which looks like a stale map.

**Fix.** An ID must hold a valid key, which puts it within the key space.

**Other places.** `CallShard` took any position, above the last shard or below the first, and now rejects both. Listing tokens hold only a key,
which the client bounds by its stripe.

**Cost.** None. **Tests.** `decode_only_a_garbage_id_with_a_valid_key`, `reject_a_position_outside_the_key_space`.
