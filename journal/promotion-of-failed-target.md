# A move's target fails just after its promotion

Simulator seed 972, and 1 of 8,000 seeds before it: during a zone's outage, a move's target fails between `EnterJoint` and `ConfirmPromotion`. The shard serves on one voter and
its standbys, but is never repaired. The leader withholds the confirmation, because the move's source may have one of only two copies of the standbys' base entry. No other
membership change can follow an unconfirmed one, and the move can no longer be cancelled.

The leader now also confirms if the target is down, and a live extra copy in another zone than its own has the `LeaveJoint` entry. That entry is above the base entry, so two zones keep
a complete copy when the source is erased. The source has had no vote since `LeaveJoint`, so no quorum changes.

A shard without such an extra copy still waits for the target or the zone. The seed is the only test.
