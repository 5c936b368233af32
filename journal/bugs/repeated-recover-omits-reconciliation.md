# A repeated `admin recover` did not report an unfinished reconciliation

An independent model-run test of the operator's tools suspected it by reading. A second one showed it on six and on nine nodes.

- **Symptom.** Operators must wait for `recovered` before writes resume. After `reconciling`, a repetition omitted the controller, both while a shard was
  cut off from it and after the reconciliation had ended. Without `--json`, the lines for `copying` and `reconciling` even began with "recovered".
- **Cause.** The command examined only shards without a leader, and a reconciling one has a leader.
- **Fix.** Without `--shard`, it also probes every shard with a leader and an era above 0. It reports those that still reconcile, and the controller in either case.
  Each line now begins with its result.
- **Cost.** A run can wait 30 s for an earlier recovery, and a dry run 5 s.
- **Test.** `recover_every_shard_and_controller_after_loss_of_two_zones`.
