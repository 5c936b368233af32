# A rolling restart counts as unplanned elections

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After a rolling restart, the expression of `ZonemetaRepeatedElections` was 25.9, against a threshold of 28.

**Cause.** The alert subtracts transfers from elections. The winner counted the election, and the former leader the transfer. A stopping node orders its transfers in its last second, so
no scrape saw them. An order that led to no election also hid an unplanned one.

**Fix.** The winner counts both.

**Cost.** During an upgrade from 0.2.0, a transfer between the releases counts twice or not at all.

**Test.** `count_transfers_on_the_nodes_that_win_them`.
