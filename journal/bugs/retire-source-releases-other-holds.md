# `retire-source` released an operator's own hold

**Found by** an independent model-run test, with a hold named `restore-drill`.

**Cause.** The command selected holds by name, and a listing has no kind.

**Fix.** It releases only holds without an expiry, which only a restore can create.

**Test.** `restore_versions_and_settings_into_an_empty_cluster_with_two_processes_that_run_in_turn`.
