# A damaged credential row failed the survivor's worker during a recovery

**Found by** a model's reading of the controller's recovery.

**Cause.** The survivor compares the inventory's credentials with its rows after it has applied its log, when nothing can be refused. A damaged block there became a storage error of the worker.

**Fix.** It makes that comparison first, and refuses the order. Skipping the row would undo a revocation if the block became readable again.

**Test.** `refuse_recovery_of_controller_whose_credential_rows_are_damaged`.
