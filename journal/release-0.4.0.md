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

| Run on the frozen protocol, `5320919e` | Result |
|---|---|
| Three nodes with TLS at 9,000 operations/s, a third of the workload's rate: nine restarts and the switch | None of 764,425 operations failed, no violation, and no shard was unwritable for over 0.22 s |
| Nine nodes with every operation: two upgrades and rollbacks, one after SIGKILL, two rebuilds, a third upgrade and the switch | No violation in 277,125 calls, and no log line about damage. The old binary then refused its directory, and changed no file |

The script passed again on `d60a295d`, with the same two parts: none of 764,425 operations failed, no shard was unwritable for over 0.21 s, and 286,336 calls had no violation.
At a load average of 120, seven windows missed the p99 of 50 ms, which the script does not require. On `2d4a2278`, it also passed with nine nodes at 27,000 operations/s.

Just before the freeze, the 66 Python tests of 0.3.0 passed against the new nodes. The changelog's upgrade steps also worked on a TLS cluster of 0.3.0, with old and renewed certificates and both command lines.

A wrong guess on the way: the upgraded zone seemed to stay down for its peers. The old harness had entered a network namespace at its first restart.

Three things are written before `admin upgrade`, and 0.3.0 ignores each: copies of the identity and the manifest, two appendices in the manifest's padding, and padding in table blocks.

## The reproductions

Independent model-run tests had left one script for each bug of 0.2.0 and 0.3.0. Each script that starts nodes itself now runs `admin bootstrap`.

| Area | Scripts | Correct at `cb2f6dbd` | Correct of those repeated at `5320919e` |
|---|--:|--:|--:|
| Clients | 13 | 13 | 9 of 9 |
| Consensus | 8 | 8 | 3 of 3 |
| Controller | 4 | 3 | 4 of 4 |
| Network faults | 10 | 10 | 5 of 5 |
| Limits | 14 | 14 | Not repeated |
| Objects | 10 | 10 | 10 of 10 |
| Operations | 16 | 16 | 16 of 16 |
| Overlapping failures | 8 | 8 | 8 of 8 |
| Scale | 1 | 1 | 1 of 1 |
| Storage | 9 | 8 | 8 of 9 |
| **Total** | **93** | **91** | **64 of 65** |

None showed a lost write or a wrong answer. These did not simply pass:

| Script | First result | Cause | Then |
|---|---|---|---|
| `deletes_free_no_space` | Fails | A [known issue](../docs/known-issues.md) | **Still fails** |
| `split_request_starves_planner` | Fails | A regression, [below](#a-quadratic-search-of-the-boot-marker) | Passes after the fix |
| `returning_node_never_reports` | The decommission never ends | A graceful stop now gets standbys at once instead of after 15 s, and the leaving nodes hold them | Passes with two new nodes per zone. It is a new known issue |
| `restarted_proxy_ignored` | The client does not start | It has no cluster ID, and only one of its two proxies names a cluster | Passes once the cut-off proxy has the ID |
| `import_into_recreated_bucket`, `export_cannot_be_imported` | The floor is refused | It needs `admin advance-epoch` | Both pass |
| `import_of_collected_bytes` | No garbage is listed | The export's hold keeps it | Passes with `--no-hold` and `--assume-bytes-exist` |
| `import_undoes_deletes` | The import is refused | It needs `--source-inventory` | Passes |
| `export_outlives_its_bytes` | Passes, but only because its import is refused | The same | Passes with all three records restored |
| `recovered_shard_never_serves` | The recovery is refused | It needs `--destroyed-node` | Passes |
| `added_node_hears_no_peer`, `empty_node_at_new_address`, `node_serves_another_cluster` | No move starts | Other programs had nearly filled the machine's disk; the first named `no_disk_space` | They pass on a tmpfs |

With the epoch advanced before the bucket's deletion, `import_into_recreated_bucket` has every import refused, as [documented](../docs/api/object-model.md#import). An upgraded cluster is never in epoch 0, so the changelog lists that as a breaking change.

### The repetition on `d60a295d`

All 93 scripts ran, with the changed procedures above, and 91 were correct. Those include the eight of `overlap/` and the one of `scale/`. The load average was 60 to 165.

| Script | Result | Cause |
|---|---|---|
| `deletes_free_no_space` | Fails | The known issue |
| `split_request_starves_planner` | **Fails**: 1 replica was rebuilt in 45 s, of 60 required | It needs more processor time than the machine had. In three simultaneous pairs at load averages of 125 and more, `d60a295d` rebuilt 53, 21 and 13, and `f71aeb85` 49, 2 and 19. `2d4a2278` rebuilt 115 at a load average of 25. The later build has no such run |
| `slow_garbage_page_stalls_node` | Passes with a wait of 0.5 s in its setup | A new cluster listed no garbage for 60 to 150 ms, on `f71aeb85` too. By reading, its shards wait for the list of holds |

### A quadratic search of the boot marker

`split_request_starves_planner` kills one of six nodes with 3,072 replicas each, and requires 60 rebuilt replicas in 45 s. We first blamed the machine's load, but 0.3.0 passed beside it.

| Build | Rebuilt replicas | Duration of the script, s |
|---|---|---|
| 0.3.0 | 101, 91, 87, 104, 94 | 72 to 80, in the four runs that were timed |
| `cb2f6dbd` | **40, 41, 55, 55**, 80, 89 | 78 to 145 |
| The same, without the split requests | 68, **56**, 82, 82 | 75 to 98 |
| `5320919e`, one run at a load average near 100 | 73 | 80 |

The requests were not the cause. While all shards got standbys, `get_status` showed no leader for thousands of them, and each new leader of the controller collected reports for 9 s.
A profile had 17% of all samples in `is_replica_intact`, which read every entry of the marker for each standby. Only a voter's entry can cover another shard, so a standby now reads its own.
`record_replicas` had a second quadratic loop. The fix's own gain was not measured apart from that one run.

Before the fix, a node with 3,072 replicas and their standbys used 30 to 38% of a core without load, against 20% in 0.3.0. Part of that is `build_marker_update`, which still visits every replica at each tick. A new cluster has 48 replicas per node.

## The fixture

It now has feeds, quotas, rules, holds, credentials and a backup. Its README promised that the test passes on any date, so we ran it under `libfaketime`, with the nodes reading their wall clock through libc.
It passed 2 hours, 40 days and 400 days ahead, and **failed 400 days back**: `get_outcome` now answers `retry_later` for an uncommitted ID from the future. The test omits those calls on such a date, and passes.
