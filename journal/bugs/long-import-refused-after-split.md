# A long import beside writes was refused after a split

**Found by** an independent model-run test of the fixes to imports. An import outlasted the outcome retention while an application deleted unrelated keys.
Its stripe had split, and all 100 objects of the second part were refused. 0.2.0 imported them.

**Cause.** An import extended the retention of tombstones only in its own shard. An export is sorted, so each part of a stripe receives nothing until the
earlier ones are complete, and discards its tombstones meanwhile.

**Fix.** `zonemeta import` extends the retention in every shard of the current bucket, with 0.5 to 30 s between passes. Extending it for all buckets was rejected: a periodic
import of one bucket would keep the tombstones of the whole cluster.

**Other places.** An existing bucket that comes later in the file, and a program that calls `import_object` itself, can still be refused.

**Attempt for those.** Keeping tombstones until the disk is full makes `known_issue_refuse_a_long_import_after_a_shard_discarded_its_tombstones` pass. Every delete then keeps space for good, in buckets that
never import: `refuse_imports_once_the_tombstones_are_discarded` and two more tests fail. It was undone. A shard that gets no request cannot tell a running import from none, so only the caller can announce one.
Passes from every client that has sent an import were not built. The library cannot tell when its caller's import has ended, and they would not cover a later bucket.

**Cost.** One request per part of a stripe in each pass. Protocol: `SetBucketState` with attempt 0 and `Open`, which has no effect in 0.2.0.

**Test.** `keep_all_tombstones_while_an_import_into_other_shards_continues` covers the shard. The command's part depends on real time, and was checked on real processes with a retention of 4 s.
