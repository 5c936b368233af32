# The planner moved replicas to a small disk and back without end

**Found by** a model-run review of the planner, after a simulated run had shown two shards moving back and forth on disks of 6 MiB.

**Symptom.** In the planner's model, a zone with disks of different sizes still moved replicas after 200 rounds without load. It needs no tiny disk: the test has disks of 60 to 200 GiB beside those of 1,000.

**Cause.** Bytes are balanced only while a disk of the zone is over 30% full. Below that, the balance of counts filled the small disk beyond 30%. The balance of bytes then emptied it below 30% again.

**Fix.** A move that takes its target across that level also pays for the imbalance of bytes that it adds. It is thus made only if the next round agrees with it.

**Rejected.** Two levels, which need state that a new controller lacks. Refusing every move across the level, which blocks the relief of a busy node while all disks are nearly 30% full.

**Cost.** A small disk stays just below 30% with fewer replicas than its cores could serve.

**Test.** `stop_moving_replicas_near_the_disk_use_from_which_bytes_are_balanced`. Whether the simulated run had this cause was not checked.
