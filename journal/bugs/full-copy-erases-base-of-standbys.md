# A snapshot erased the rows on which the standbys' entries build

**Found by** reading, in a model-run review of [the erasure of outdated rows](catch-up-never-fits.md). A scenario then showed it.

**Symptom.** Voter C fails, later B, and A commits on the standbys. B returns, and its snapshot does not fit beside its rows, so it erases them.
A's disk is then lost. The writes between the failures of C and B exist nowhere, and the shard never has a leader again.

**Cause.** A receiver erases its rows if the offer says that the other voters are complete. That meant only that the leader had seen C without a
tail in the current term. Without standbys it suffices: B lacks a committed entry, so C has it. With standbys, A can be the only voter that has it.

**Fix.** `is_known_complete` now also requires that the third voter has the applied entry, provided that the receiver lacks it. Tails had that
condition already, and now share it.

**Safety.** The condition only withholds erasures. After one, the leader and the third voter both have every entry up to the offer.

**Cost.** While a shard has one current voter, a returning one needs room for its snapshot beside its rows. No format changes. A leader of 0.2.0 still sends such offers.

**Test.** `erase_no_rows_on_which_the_entries_of_standbys_build`.
