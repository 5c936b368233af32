# `list_garbage` returned an offset above 2^53

**Found by** an independent model-run test of the limits. A blob was replaced by a range of it whose offset and length sum to over 2^53.
The remainder started at an offset that JavaScript rounds onto a referenced byte.

**Cause.** The two fields are validated separately, and the subtraction made their sum an offset.

**Fix.** In a subtraction, a location that ends above 2^53 - 1 extends to the end of its blob. No other location can start there.
Validating the sum was rejected: it would not cover stored records, and their exports would no longer import.

**Other places.** The length of a merged remainder could exceed the limit too, and no longer can.

**Cost.** Bytes above offset 2^53 are not listed separately. **Test.** `release_no_integer_above_the_limit`.
