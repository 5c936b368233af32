# A node that was rolled back just before `admin upgrade` counted as upgraded

Found by reading, when [upgrades](../upgrades.md) were designed. It was harmless while only one wire version existed.

## How it shows

An operator rolls a node back and runs `admin upgrade` within a few seconds. The controller still has the last report of
the newer process, so the command succeeds. Peers keep their connections to the old binary, and send it entries of the new
version. It logs them, takes them for corruption, and abandons its disk.

Reading the path showed a second case that needs no race with the command. Nodes learned the version from the controller,
each in its own time. A follower that could not reach the controller logged new entries while its `cluster-version` file
still admitted the old binary.

## Cause

The version travelled apart from the data that it protects, and the check used a cached report.

## Fix

- From version 6, every replication frame carries its sender's cluster version. An old binary cannot decode the frame, so it
  logs nothing of it. A new binary holds the frame until it has stored the version.
- `admin upgrade` reads the version from a handshake with each running process.
- A new cluster starts at the newest version, and a join response carries the version. Before, it started at the oldest, and
  would have lacked every fix that needs version 6 until an operator ran `admin upgrade`.

| Rejected | Why |
|---|---|
| Close all peer connections at the switch, and rely on the handshake | It loses the frames in flight on every link, and the simulator does not run it |
| Drop frames until the version is stored | Every shard would wait for a retransmission at the switch |
| A wrapper variant around any frame | A recursive type lets one frame overflow the decoder's stack |
| Have the controller wait for a newer report of each node | In a large idle cluster, reports are further apart than the command's timeout |

A rollback after the handshake is a rollback during the upgrade. That node stops with its data unchanged, and runs again with
the new binary.

## Cost

One byte per replication frame. `admin upgrade` must reach every node, not only a proxy. A 0.2.0 node cannot join a new
cluster whose lowest node runs a later release.

## Tests

`log_no_entry_of_a_newer_version_before_storing_that_version`, `start_new_cluster_and_wiped_node_at_newest_version` and
`refuse_node_that_was_rolled_back_or_stopped_after_its_last_report`.
