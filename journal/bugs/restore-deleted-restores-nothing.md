# `--restore-deleted` skipped recently deleted objects

**Found by** an independent model-run test of the operator's tools. After 100 objects of an unversioned bucket were deleted, the
import skipped all of them, and exited with 0.

**Cause.** The check for a newer delete preceded the flag. It lasted as long as the grace period, so the flag worked only once the
bytes could be gone. The simulator's checker allowed the skip.

**Fix.** With the flag, an import reads no trace of deletes. It still replaces no newer record. The checker now rejects that skip.

**Other places.** HTTP, gRPC and the command line reach the same code.

**Cost.** The flag also undoes deletes of the last hour that were intended.

**Test.** `restore_a_recently_deleted_record_on_request`.
