# Gets of a missing bucket emptied the retry budget

**Found by** an independent model-run test of the clients. Other callers' puts then failed after 5 s whenever they needed a retry.

**Cause.** Each lookup of a bucket cost one token, and its answer returned a tenth.

**Fix.** An answer to any of the client's own calls returns its token. That covers the lookups of `list_garbage` and the map's refreshes.

**Failed attempt.** A test with one put passed without the fix, because the first withdrawal also adds the refill since the start.

**Cost.** None.

**Tests.** `keep_retry_budget_during_gets_of_missing_bucket`, which fails without the fix.
