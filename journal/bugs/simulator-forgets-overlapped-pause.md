# The simulator forgot a pause that a shorter one overlapped

**Found by** the simulator, with seed 31206 at `14c4605`.

**Symptom.** A node exited on a full disk 2.1 s after that fault had ended, and the simulator found no injected cause.

**Cause.** The check was wrong. A pause until 6.49 s had postponed the node's threads. A second pause, until 4.04 s, overwrote that end time without rescheduling them.
Other threads then met the full disk, and the node reported the error 1 ms after the first pause.

**Fix.** The simulator records the time to which it has postponed a thread, as it did for a slow processor. No schedule changes.

**Test.** The seed passes with the fix at that commit.
