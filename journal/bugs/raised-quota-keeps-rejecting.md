# Puts got `quota_exceeded` after the limit was raised above the usage

**Found by** an independent model-run test of objects. With 200 objects and a new limit of 300, puts were rejected for up to 1.7 s.

**Cause.** The shard compared the new limit with the total of its last verdict, 400. That proves only that the usage is at least the old limit.

**Fix.** A verdict rejects writes only while the limit is at most the one that it has checked.

**Cost.** After a raise that is still below the usage, writes are admitted until the next verdict.

**Tests.** The cases of a raised limit in `crates/objects/tests/usage.rs`.
