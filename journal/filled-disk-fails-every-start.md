# A program that kept filling the disk made every start fail

**Found by** reading, in a model-run test of storage. Real processes on a tmpfs then showed it: each start ended with "No space left on device" for `identity.tmp`.

**Cause.** The node deleted its whole reserve file at the first shortage, and the other program took that space.

**Fix** ([`reserve_file.rs`](../crates/server/src/system/reserve_file.rs)). The file shrinks by the size of each write that finds no space, and that write is repeated at once. This
covers the log, the manifest and the small files, and needs no restart. Tables get nothing, because a flush can wait. A sync is never repeated: it releases
4 MiB, and the node restarts.

**Rejected.** Waiting for space instead of exiting. The supervisor already does that, and the node would serve nothing.

**Elsewhere.** The scrubber's rewrite of the manifest stopped a node on a full disk, and now uses the reserve too. No test covers that.

**Cost.** A node on such a disk stays live for longer, and its shards refuse writes for that time. The reserve is finite: once it is used up, every start fails until
space is freed. Only a tmpfs was tested.

**Test.** `restart_and_serve_reads_while_another_program_keeps_filling_the_disks`.
