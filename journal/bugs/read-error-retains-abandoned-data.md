# One read error retained a disk's abandoned data for good

An independent model-run review of the fixes to read errors suspected it by reading. A second one showed it in a unit test, and not on real processes.

- **Symptom.** A rebuilding node that could not read `abandonment-map` at one start never removed its old data. A disk without space for both copies then needed an operator.
- **Cause.** The file tells whether a shard was recovered since the abandonment. Without it, the node assumed so, and stored that decision.
- **Fix.** It compares with the bootstrap's map, and keeps the file for the next start. No era of that map is later than the file's, so the node retains at least what the file would require.
- **Limit.** If any shard was ever recovered, and the rebuild ends before another start, the data is still retained.
- **Test.** `retain_no_abandoned_data_for_a_read_error_of_its_map`.
