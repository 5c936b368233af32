# The structure review before 0.1.0

**Problem.** Many authors wrote the system in parallel, and after the first release public names, settings and stored
formats can no longer go. A model that had not seen the code followed the README from a fresh clone, and then traced what
a new operation has to touch.

## As a new user

| Step | Result |
|---|---|
| `scripts/dev` with an empty cargo cache | A cluster after 3 min 40 s, with six build jobs on a busy machine |
| The README's commands; the Python example; `scripts/release`; `admin init` and three TLS nodes on loopback | Worked as written |
| The README's failover | Killing the first listed process also killed the linked dashboard. The README now names the nodes |
| The S3 example | Debian's rclone does not start with `AWS_CA_BUNDLE` set. The tests had hidden that by clearing the environment |

Then 110 variants of the files that users write, and 16 mistyped host lists:

| Input | Same result | Rejected | Accepted with another result |
|---|--:|--:|---|
| Node configuration | 18 | 7 | 3, each a different `data_directory`, as written |
| Import file | 19 | 34 | 0 |
| Workload | 12 | 17 | 0 |

Import errors gave a column but no field, and did not say that the format is one object per line; now they do. `admin init`
accepted `0.0.0.0` as a node's address, one host in two spellings, and the zones `A` and `a`. The last would put two voters
into one real zone. All three are now errors.

## Dead code and duplicates

We expected much, and found little. A count of the uses of each public name gave one dead method and two unused
dependencies. Narrowing every public method and field that no other crate names, so that the compiler reports unused ones,
gave nothing more. Of 113 repeated runs of six lines, 106 only had the same shape; two were real, both in tests. The rest are
trait signatures and protobuf messages.

| Candidate | Decision |
|---|---|
| The controller's unpaged `GetMap` | Removed. Any read-only client could make the controller's worker copy the whole map. Paging it would have kept two requests for one job. The benchmark now pages a node's copy, which can be one report older |
| `controller/machine.rs`, `objects/machine.rs` | Each also held a second job: the schedule of deletion resumptions, and the stored counters. Both moved out |
| The loading queue that both state machines have | Kept. Sharing 12 lines needs a generic type and two callbacks |
| `Environment` in `client`, `replication` and `server` | Kept at first, because no file uses two of them. Now `CoreContext`, `ReplicaContext` and `ProcessState` |
| Node and cluster settings | All kept; each has a documented use |

## The stored-data fixture

| Option | Drawback |
|---|---|
| Golden bytes for each encoded type | Misses how the parts fit: replay, claims, addresses, the digests of repeated writes |
| A directory from the simulator, with tiny limits | The server's own startup is not tested |
| **Three real nodes, killed, as a compressed archive** | About 570 KiB of files, 300 KiB compressed, and a few seconds per run |

The server has no setting for the checkpoint interval. `memory_mib = 128` lowers it to 2.7 MiB, which compressible metadata
fills. With two workers a checkpoint flushed twice, so the generator could not tell which rows were only in the log.

Three things would have made the test pass wrongly or fail by date:

- A node that cannot read its disk rebuilds from its peers, and every answer stays right. The test therefore also checks that no
  disk ID changed. Four overwritten bytes in one node's tables fail only that check.
- Repeating a write before the reads would restore a lost row.
- Outcomes survive any downtime, because shard time stands still; a fixture written with a clock ten years back passed. With a
  clock 1,000 days *before* the fixture, new writes got `request_expired`, as they should. The test then omits only the new writes.

The first version had only repetitive records, and the packed block encoding is for random ones. It now has 64 random
records too; a temporary log line in the table writer showed all three encodings.

## The write buffer's arena

Its safe methods dereferenced any `VersionOffset`, so an offset from another buffer, or from before a reuse, was undefined
behavior. No caller passed one, but only a reading of every caller showed that.

| Option | Assessment |
|---|---|
| Bounds checks | Not sound: a wrong offset could yield a slice over a link or a reservation that another thread writes |
| A lifetime as a brand | The buffer owns both the arena and the offsets, so it would be self-referential |
| Links in a separate array of atomics | One more dependent cache miss per row, and reservations remain |
| **A generation in each offset, unique per arena and reuse** | One comparison per access, and 8 more bytes of index per key |

Only the last was built. `measure_engine mix 1000000`, alternating on one core of a busy machine, took a median of 3.56 µs
of CPU per operation before (18 runs, 2.84 to 4.31) and 3.47 µs after (17 runs, 2.90 to 4.28). That noise would hide a
difference of a few percent.
