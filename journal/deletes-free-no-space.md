# Deleting every object made a full disk fuller

**Found by** an independent model-run test of storage.

**Symptom.** Deleting 392,000 small, recent objects raised the use of a 64 MiB disk from 41 to 46 MiB, and puts stayed refused.

**Cause.** A deleted record leaves the outcomes of its put and of its delete, which together exceed it. After their retention, the sweep was paced by writes, and a
full disk has none: it purged 256 rows per second and shard.

**Fix of the second part.** While a voter's disk refuses puts, the sweep reads 16,384 rows per second. No outcome goes earlier.

**Test.** `purge_expired_outcomes_within_seconds_while_a_disk_is_full`.

**Still open.** The space returns only after the retention. A retry must find the outcome by its key and ID, and compare its digest. The put's ID, version and digest
therefore stay, and the delete adds as much again. Storing a hash in place of the key would shrink both, but a split divides outcomes by key, and no size is
below that of every record. The expected failure is `storage/deletes_free_no_space`.
