# A power loss removed files of commands that had succeeded

**Found by** a model-run review of every place where a command writes a file.

**Symptom.** In a copy of an ext4 image taken just after `admin init`, each `ca.pem` and `heartbeat.key` outside `ca/` had lost its contents, and the last directory still had its
temporary name. After a `sync`, the copy was complete.

**Cause.** Files that were copied from `ca/` were not synced, and no directory was. `admin add-node`, `add-proxy` and `renew` share that code.

**Other places.** `export` synced its file but not its name, and `dev` neither its directories nor its renames. Nodes and the S3 gateway sync both. The benchmark's reports are not synced.

**Fix** ([`lib.rs`](../../crates/provisioning/src/lib.rs)). Each of these commands syncs its files and their directories before it succeeds. For an export to standard output, that is left to the caller.

**Cost.** A few more syncs per command. No format changed.

**Tests.** `sync_generated_and_renewed_credentials` and `sync_the_name_of_an_export`, which record each `fsync`. `dev` has no test; it now uses the node's functions for both.
