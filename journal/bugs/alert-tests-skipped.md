# CI could skip the tests of the alert rules

**Found by** a model-run review of the change that added them.

**Symptom.** With an empty package index, as on a new machine, `scripts/test` printed a warning, skipped the tests of `tools/alerts`, and passed.

**Cause.** `apt-get download` needs an index, which only the installation of another package fetched. Its failure was ignored.

**Fix.** `install_promtool` updates the index and tries again, and otherwise fails. The tests fail without promtool.

**Test.** `install_promtool` was run with an empty index, and with a failing `apt-get`.
