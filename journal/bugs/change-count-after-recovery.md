# A recovery of the controller repeated change counts

Found by an independent model-run review of recent fixes.

## How it showed

Two settings were changed while one node was down, and `admin recover` then restarted the controller from that node.
After `admin configure --resume-repair`, a delayed copy of the second change, `--pause-repair`, was executed.

## Cause

The survivor's change count lacked the lost changes, so later commands raised it to the count of the delayed copy.
A recovery skips the controller's other counters, but this one is a row.

## Fix

The count of each era starts above every count of the earlier eras.

## Test

`repeat_no_change_count_after_recovery`.
