# An arbiter with a hung disk was never replaced

**Found by** the simulator, with seed 7203 at `1402eba`.

**Symptom.** An arbiter's disk hangs during another node's outage. A node that relies on it restarts 14 s later, and its survey waits without end.

**Cause.** An answer waits only for the sync of a change. The arbiter had none, so it answered every query and counted as responsive. The restart made it write, and it fell silent just when it was needed.

**Fix.** A node that is hung answers no query, so its links replace it after 3 s like any silent arbiter.

**Safety.** It equals a lost message.

**Cost.** A hung arbiter no longer confirms a suspension in those 3 s.

**Test.** `replace_arbiter_whose_disk_hangs` fails without the fix.
