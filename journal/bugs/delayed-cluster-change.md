# A delayed copy of an operator's command undid a later command

Found by an independent model-run test of the clients.

## How it showed

`admin decommission 6` went to two proxies. The first was paused as the request arrived, and the second executed it.
`admin resume 6` then succeeded. When the first proxy continued, it executed its copy, and node 6 was emptied and removed.

## Cause

`ChangeCluster` is idempotent, but has neither a request ID nor a condition, so nothing orders a late copy before later
changes. Drains and settings use the same request, and the network can delay a copy without a proxy too.

## Fix

The controller counts changes. The client reads the count, and sends `ChangeClusterOnce` with it. A request with another
count has no effect and returns the current one, with which a client that is still running repeats it.

Reporting `outcome_unknown` while a copy is unanswered, as for a bucket's creation through a proxy, is not enough: the
operator would repeat the command, and the copy could still run later. It remains for the old request and for waivers.
The map's version is no substitute for the count,
because every move changes it, and settings do not.

The first reproduction failed because it paused the proxy at the command's status request, before the change.

## Cost

Two more reads per command, and one more row in the controller. Both requests need cluster version 6. From that version on, the controller
refuses the old request, so a command line or a proxy of 0.2.0 cannot change the cluster. It still accepts `SetVersion`, which nothing undoes.

## Before `admin upgrade`

At first the old request was always used, although only a node of 0.2.0 needs it. On three upgraded processes at version 5, a replayed setting undid a later one.

The client now counts its change there too, if the controller has had time for all reports and no live node lacks version 6. The leader keeps the count and the tokens in memory, and starts
them at a value that depends on its term, so nothing is stored and an earlier leader's copies expire. After a change of leader, a running command repeats its change with the new count.
The replay then had no effect, and none of 2,111 commands failed during an upgrade from the real 0.2.0, kills, a rollback and a second upgrade.
If a node of 0.2.0 takes the lead within a command, that command can time out. `ignore_delayed_counted_change_before_the_upgrade` covers the controller.

Otherwise, and with a command line or a proxy of 0.2.0, the old request is used. A node of 0.2.0 may lead the controller, and it can neither store a count nor tell a delayed copy from a
repeated command: both are the same bytes. Refusing every change there would leave no way out after the loss of a node, because the
upgrade needs every registered node, and a decommission is a change. `known_issue_apply_delayed_cluster_change_before_the_upgrade` shows it.

## Tests

`keep_later_setting_when_a_proxy_executes_a_delayed_command` replays the recorded bytes of a command.
`ignore_a_change_with_an_earlier_change_count` checks the count across a change of leader.
`refuse_unconditional_change_after_the_upgrade` and `report_unknown_outcome_of_cluster_change_that_hung_proxy_may_repeat` cover the old request.
