# A recovery erased rows that the disk could read again later

**Found by** the model that bounded [that erasure](recover-erases-intact-rows.md), by reading.

**Symptom.** After a read error of 20 s on the survivor, `admin recover` erased the block's rows from the last copy. Its dry run had not shown that, and no file kept them.

**Cause.** The command took a fixed duration as proof that the error is permanent, and started the second recovery by itself. So did any repetition, which the procedure prescribes after a failure.

**Fix.** That second recovery is removed from the command. The planner erases rows only for a shard that `--shard` names, as it restarts only a named shard empty, and the dry run prints their ranges.
Until then the survivor keeps reading the block, and the shard serves once that succeeds.

**Rejected.** A longer wait, because no duration is proof. A link to the damaged table in `superseded/`, because `admin salvage` needs the newer tables too, or it returns replaced rows.

**Cost.** Permanent damage needs a second command. A recovered controller creates no bucket until then.

**Tests.** `recover_every_row_after_a_read_error_that_outlasts_the_commands` and `erase_damaged_rows_only_in_a_named_shard`.
