# The checks before release 0.4.0

All runs were on eight cores of a 32-core virtual machine with a load average of 35 to 105.

## The upgrade from 0.3.0

`scripts/check-upgrade` ran the real 0.3.0 and checked a history, but it could not show that no new format is written before `admin upgrade`:

- A rolled-back node that cannot decode its disk abandons it and rebuilds from its peers. No operation fails.
- Its workload has only puts, gets, deletes and listings on three nodes, which stop gracefully. So it had no uploads, relocations, splits or standbys, and no log to replay.

| Option | Assessment |
|---|---|
| Compare the stored types of both releases | The format check does. It cannot show that a gate is missing |
| Add a previous binary to today's promise check | Its workload uses operations of version 7 |
| **Run the promise check of 0.3.0, with its proxy and command line, and replace its faults** | It is also the best test of old clients. The script extracts that source anyway |

The script now also fails on any log line about damage. `rolling-upgrade.toml` has 256 MiB, so that each release merges the other's tables.

**The first run reported 25 violations**, all after `admin upgrade`. A node adds `is_marker_deleted` to a result that the old proxy returns without it, which the old checker takes for two results.
And the old model expects a put of a relocated location to succeed. It gives up on a key after such a refusal, so the key's later garbage counts as referenced.
Three of the four refusals named the relocation; we did not keep the text of the fourth. The driver now drops that field, and stops reusing locations before the last upgrade. No later run had a violation.

A wrong guess on the way: the upgraded zone seemed to stay down for its peers. The old harness had entered a network namespace at its first restart.

Three things are written before `admin upgrade`, and 0.3.0 ignores each: copies of the identity and the manifest, two appendices in the manifest's padding, and padding in table blocks.

## The reproductions

Independent model-run tests had left one script for each bug of 0.2.0 and 0.3.0. Each script that starts nodes itself now runs `admin bootstrap`.
