# A throttled zone kept its leaders

**Found by** an independent model-run test of histories. With one zone at 300 kbit/s behind a queue of 2 s, shards accepted no write for up to 31 s.

**Cause.** Peers replaced only a lossy leader. A congested one had to transfer through its own queue. Its round trip also lengthened the campaign timeouts of the healthy voters, and each of its returns made them ignore pre-votes.

**Fix.** Peers [withhold support](../leaders-without-support.md) from a node whose queue has exceeded 300 ms for 1 s. A member without support affects neither the timeouts nor the pre-votes of the others.

**Cost.** Writes in progress at that node can end with an unknown outcome, as in any failover.

**Test.** `replace_throttled_leader_without_its_help`.
