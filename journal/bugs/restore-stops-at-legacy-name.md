# A restore into a new cluster stopped at a bucket name of 0.1.0

**Found by** an independent model-run test of the fixes to imports. The line of a bucket with `-.` in its name was `invalid_argument`.

**Cause.** The controller exempted such a name from the rule for new ones only if the bucket existed.

**Fix.** It also exempts a bucket with a floor of 2^45 or more, as each in an export has.

**Cost.** `create_bucket` with such a floor accepts those names too.

**Test.** `restore_a_bucket_whose_name_is_no_longer_valid`.
