# A location of length 0 leaked a byte

**Found by** an independent model-run test of the object model. After 100 bytes were truncated to none and the key was deleted, byte 0 was never listed.

**Cause.** An empty location counted as one byte, so that it would overlap its copy. Its subtraction then removed that byte.

**Fix.** It counts as half a byte, and a remainder is rounded to whole bytes.

Letting it overlap only its copy was rejected. An empty location within bytes that the key still references would then be listed,
and a collector that deletes whole blobs would delete live bytes.

**Other places.** Versions, parts and recreated buckets use the same `ExtentSet`.

**Cost.** A remainder can be divided in two at an empty location.

**Tests.** `release_every_byte_of_a_record_that_is_truncated_to_an_empty_location`. `release_exactly_the_bytes_that_are_not_retained`
now draws empty locations, and no longer computes its expectation with the code under test.
