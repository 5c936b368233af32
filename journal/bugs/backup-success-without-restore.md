# A backup reported success for what no restore accepted

**Found by** an independent model-run test. Its exit status came from its control flow, and nothing read the result back.

| Symptom | Cause | Fix |
|---|---|---|
| An expiry by age removed `backup.json`, and nothing could restore or continue the backup | It was written once | Each plan repeats it, and a backup recreates it |
| Exit status 0 with a scan file missing | No file was read back | A process verifies its files before it exits, and scans again after damage |
| Without the latest manifest, a restore silently chose an earlier time | A missing manifest meant no progress | The manifest's copy, or any data file, proves the loss. The restore then needs `--as-of` |
| A damaged manifest of an old generation blocked both commands | Any damage failed the whole read | Damage belongs to one generation |
| A continued scan ignored `--hold` | It was compared only with a complete generation | Any generation with another duration is replaced |
| Processes in turn backed up nothing new if a scan became due between them | The earlier ones had written the old generation, and the later ones the new | While a share is unstarted, a process also appends to the old generation. After a gap, the last process scans the unstarted shares |
| With one of two followers down, the hold stayed `active` | Each process renewed it | After the scans only process 0 does, and only if the end of all shares has advanced |

**Rejected.** Appending only before starting a generation: with three processes, the third writes only the new one.

**Cost.** Every run reads its files of the latest generation once more, also one that only appends. The hold now ends if any process is down for all of `--hold`, as with a single process.

**Tests.** Those of `crates/cli/tests/end_to_end/restore/reports.rs`.
