# `scripts/check-upgrade` no longer raised the wire version

**Found by** a run of the script, which CI does not include.

**Symptom.** A mixed cluster served nothing whenever an old and a new node were its only quorum: "cannot decode PeerFrame".

**Cause.** The script raised `WIRE_VERSION` with a pattern for a number, and the constant had become `VERSION_6`. The patched build thus sent its added frames under the current version.
The product was not at fault.

**Fix.** The pattern accepts a name, and the script fails if it changes nothing.

**Test.** The script itself.
