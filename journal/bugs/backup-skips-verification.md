# A backup exited with 0 without verifying some of its files

**Found by** an independent model-run test. In both cases the restore exited with 4.

| Trigger | Cause | Fix |
|---|---|---|
| The S3 server truncated the last change file | The verification ran when the scan was complete, which in a later run precedes all but the first change file | The process also verifies the files that it has added since |
| Of 20 processes in turn, the last started a scan, and had lost a file of the previous generation | That round completes only the previous generation, and the process verified only the new one | It verifies its shares of both. After damage or a gap, it scans the shares of the processes before it |

**Cost.** A round in turn with a new scan also reads the previous generation, as every other round does.

**Tests.** `verify_the_change_files_that_follow_the_first_verification`, `complete_the_next_scan_in_a_round_whose_previous_generation_is_damaged`.
