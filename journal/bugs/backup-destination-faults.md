# Faults of the destination stopped a backup

**Found by** two independent model-run tests.

| Symptom | Cause | Fix |
|---|---|---|
| Denied deletes made a running backup expire. A full destination never got its expired generation deleted | The cleanup ran inside the renewal, after the writes | It runs by itself in process 0, and only logs its errors |
| With that fixed, the destination stayed full | Each retry restarted the generation, and abandoned the files that no manifest named | `--follow` repeats only the failed write. The files of a scan that can never complete are deleted |
| An S3 prefix with a directory marker was refused | The marker was listed as an empty name | It is omitted |
| Files of a killed write outlived their generation | `object_store` lists no `NAME#1` | Directories are removed with `remove_dir_all` |
| At 8 Mbit/s, all 16 uploads exceeded the timeout of 30 s | They shared the link | The number of uploads follows their duration, and the timeout follows `--timeout`. Downloads time out only without progress |
| A few `503` responses ended a restore within 5 s | The client allowed ten retries | It retries for `--timeout` |

**Cost.** An unreachable S3 endpoint is reported only after `--timeout`.

**Tests.** `capture_while_deletes_fail_and_delete_while_puts_fail`, `accept_a_directory_marker_and_refuse_a_server_that_ignores_conditions`, `store_each_scan_file_once_although_the_destination_is_full_meanwhile`, `delete_unfinished_writes_with_their_generation`, `reduce_the_concurrency_until_uploads_stop_timing_out`.
