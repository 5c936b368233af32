# The search for a later import read every later outcome of its key

**Found by** a model-run review of [that search](import-object-denies-committed-write.md), by reading. While a shard imported, each delayed write or lookup of an often written key read all its newer outcomes, garbage rows and tombstones, and blocked the key meanwhile.

**Fix.** When a committed import's outcome leaves the record, the entry also writes a row in a separate key range. The search reads the record and that range up to the first later import. The sweep purges the row like an outcome.
A limit on the rows was rejected, because it would answer `expired` for a write that has not committed.

**Cost.** One more row for each imported version that is not current, for one outcome retention.

**Test.** `find_a_replaced_import_without_reading_the_later_outcomes_of_its_key`.
