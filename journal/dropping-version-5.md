# Dropping cluster version 5

## Problem

52 branches tested the cluster version, and the simulator ran none of their old arms. Five of the 15 known lost writes and wrong answers, and two
other known issues, existed only at version 5, where nothing new could be sent or stored.

## Options

| Option | Result |
|---|---|
| Require `admin upgrade` of 0.3.0 first | Rejected. It needs every node, so a cluster with a dead one is stranded, and data of 0.1.0 would not open |
| Raise `MIN_WIRE_VERSION`, and let the controller propose the upgrade | Rejected by reading. A node at 6 never passes the branch that stores `legacy_counters`, so old deleted buckets would accept imports of collected bytes |
| Treat every controller without a version row as migrated | Rejected. A cluster that began at 6 has no such row either, and its recreated buckets would refuse imports |
| A marker in each migrated directory, and a full stop | Chosen: `crates/node/src/format_migration.rs` |

## Why the marker is enough

The controller's first leader after the migration has a complete replica from before it, so its directory has the marker. A node that joins with an empty
disk stores the marker of the member that admits it, before its own identity. By induction, every member has one. If a recovery loses the row of `legacy_counters`, the next leader with a marker stores later counters, which only
refuses more imports.

A directory whose version file is corrupt at that very start once got no marker, which broke the induction: it could lead first, or admit a wiped voter. It now gets one unless its other files
prove a later version: `identity-copy`, which only this release writes, or a `catalog` without `start-nonces`, which only 0.3.0 at version 6 leaves. A needless marker only refuses imports.

The first version tested for the version row instead. A review found that a rebuilt voter could lead before that row committed, and store it at `admin upgrade`, so that no later leader
stored the counters.

## Traps

1. `Disk::open` rewrites the identity in the current format. That was the only sign of 0.1.0, so the migration runs before it.
2. A node of 0.3.0 at version 5 accepts a peer at 6, and adopts that version from its first frame. The start dials the registered nodes, but cannot see an
   unreachable one. The handshake therefore refuses such a member too.
3. A shard state of 0.1.0 decoded with `tombstones_since_ms = Some(0)`, which means "every delete left a tombstone". That was harmless only because such
   a directory always passed through version 5, where the field was cleared. A direct migration would have let an import name collected bytes. It now decodes
   as `None`. The unit test for that format had asserted the unreachable behavior, and was made stricter.

## Tests

`migrate_only_version_5_after_a_crash_at_any_operation` interrupts six kinds of directory at each file operation. It found a bug that the code had inherited:
a passing read error of `start-nonces` counted as a downgrade, and erased the rows of missed splits. The fixtures of all releases now also
pass `admin upgrade`. Tests whose only subject was a rule of version 5, or a program of 0.2.0, were deleted with that code. Those that state a promise, such as
"no put is acknowledged during a lost deletion", now run on a migrated cluster, and include the case that used to be an expected failure.

## Review

Another model read the migration, the tagged encoding and the deleted tests. A recovery that raises the version to 7 skips nothing: the survivor has the marker, and
its epoch puts every deleted bucket above `IMPORTED_LOCATIONS_VERSION`.

It found one gap by reading. A wiped voter had no marker, and could get its snapshot before the first leader's `legacy_counters` committed. While it led, a recreated
bucket could import collected bytes. The marker is therefore inherited (`inherit_migration_marker_before_joining`). It has its own variant of the join response, which
needs no cluster version: a migration replaces every program, and has no rollback.
