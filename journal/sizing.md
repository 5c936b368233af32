# Sizing for 30 and 100 billion objects

## Problem

The sizing took 192 bytes per record from `scripts/measure-density`, which loads records once. It had no listings, no garbage and no change log.
[Uniform overwrites](density.md) had already taken 250 to 260 bytes.

## Space under churn

No run has churned 150M records on a node: that takes nine hours of peak. Instead, a program that is not part of this repository ran the real engine and merge policy of 0.3.0 at 1/200 of
the records, flush size and retention, with synthetic rows. A plain load took 214 bytes there against 192 at full scale, and that ratio calibrates the estimates.

| Records | Object count | Collector | Table bytes per write | Disk per record: measured; estimate at full scale | Memory per record: likewise |
|---|---|---|--:|---|---|
| 150M | Growing | No | 957 to 963 | 283 to 284; 255 | 6.5; 4.1 |
| 150M | Growing | Yes | 973 to 989 | 274 to 279; 250 | 6.4 to 6.5; 4.1 |
| 150M | Constant | Yes | 1,294 to 1,360 | 336 to 359; **300 to 320** | 8.4 to 9.0; 5.5 |
| 500M | Growing | No | 1,135 | 298; 270 | 6.5 to 6.6; 4.1 |
| 500M | Growing | Yes | 1,142 to 1,144 | 251; **225** | 5.5; 3.4 |
| 500M | Constant | Yes | 1,385 to 1,388 | 314 to 328; 280 to 295 | 7.3 to 7.6; 4.7 |

The log adds 305 bytes to each write.

## The change log

Three real nodes with `memory_mib = 128` took 300,000 puts over HTTP, with three locations, 64 characters of metadata and random keys. After a graceful stop, we divided the size of each node's
tables by the puts. Each row is one run.

| Case | Bytes per put on each node |
|---|---|
| New keys | 195, 203, 197 |
| New keys, with a change feed | 441, 443, 440 |
| Each of 150,000 keys twice, without a collector | 238, 238, 245 |

A change thus takes about 245 bytes, more than its record, because it is not stored in a packed block. With the default options, a backup's log is several times the records' size, which we had not expected.

The last row has 480 bytes per key, so an overwrite leaves up to 280. That includes superseded rows that no merge had removed, so it is only an upper bound of a garbage row.

## Inputs that are estimates

| Input | Source |
|---|---|
| 150 bytes per garbage entry | The scaled run's rows: 25 GB per node and day of peak |
| 59 to 160 reads per listing | A model of the runs and blocks at 150M records and 16 stripes, for directories of 100 to 10,000 objects. A real cluster with 15M records per node needed 43, which was 26% of its reads |
| 12 to 23% more reads for the collector | Its lookups and scans per entry, counted in the code |
| Twice the peak at 100 billion objects | An assumption |
