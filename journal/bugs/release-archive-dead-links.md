# The release archive's documentation had dead links

**Found by** an independent model-run test of the operator's tools, by reading `scripts/release`.

- **Symptom.** 195 links of the README, the changelog and `docs/` had no target in the archive. Among them were the explanations of the known issues.
- **Cause.** The script copied `docs/`, but not the journal and the source, to which they link.
- **Fix.** It copies those too. Absolute links were not possible, because the project has no public address. `git archive` would fail in a tree without `.git`.
- **Cost.** About 3 MB of the archive's 17 MB. Untracked files in those directories are included too.
- **Test.** `test_include_the_target_of_every_relative_link` builds the archive. It failed before the fix.
