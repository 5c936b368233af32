# A command that lost its response applied its change twice

**Found by** a model-run review of the operator's commands, and reproduced by an independent model-run test of the clients.

**Symptom.** `admin decommission 6` took effect, but its connection broke before the response. Another operator cancelled it with `admin resume 6`.
The first command reconnected, and the node was decommissioning again.

**Cause.** The repeated request had an outdated change count. The answer did not say whether its own first copy or another operator's change had used that count,
so the client always sent the change again with the current one.

**Fix.** A request carries a random token, and the controller stores the token that used each of the latest 256 counts. With the same token, it returns
the status and changes nothing. With another, no copy was or will be executed, and the client repeats the change. For an older count, or one that a recovery has lost,
the client reports `outcome_unknown`.

**Rejected.** Reporting `outcome_unknown` for every outdated count. Two concurrent commands, or any lost response, would then fail.

**Cost.** One more controller row of up to 5 KiB, written with each command. The request exists only at cluster version 6.

**Tests.** `keep_later_setting_when_a_running_command_loses_its_response`, which failed before, and `report_outcome_of_repeated_change_without_applying_it`.
