# An added node had the default grace period

An independent model-run test of the operator's tools found it by combining `docs/operations/export.md` with `docs/operations/membership.md`.

- **Symptom.** Every `node-N/node.toml` had `garbage_grace_period_s = 604800` for a backup's sake. The file that `admin add-node` generated had
  neither that nor `outcome_retention_s`. Each leader applies its own values, so the new node would list the backup's bytes as garbage after one hour.
- **Cause.** The command generated the defaults, and its procedure said to run the file as it is.
- **Fix.** It copies the longest values in the output directory, and both pages say to keep them there.
- **Limit.** The command cannot see a value that was changed only on the hosts. That would need a cluster setting, and thus a new stored type.
- **Test.** `give_an_added_node_the_grace_period_and_retention_of_the_generated_ones`.

An independent model-run review found that the fix ignored nodes with the default. If one directory set 60 s, a new node got that instead of one hour.
An absent value now counts as the default. The test is `give_an_added_node_the_default_durations_if_one_node_has_shorter_ones`.
