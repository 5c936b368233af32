# One key's history slowed the garbage pages of other keys

**Found by** an independent model-run test.

**Symptom.** After 100,000 puts of one key, pages without that key took 27.9 ms instead of 5.5 in a versioned bucket, and 10.8 instead of 3.3 in another. That is the mean of 11 pages of five entries.

**Cause.** A listing reads ahead in every stripe. Each page read the key's whole history, and discarded the entries.

**Fix.** A scan ends before a key whose other rows exceed 16 KiB and those of the earlier keys, unless it starts at that key.

**Result.** The pages take 2.8 and 2.7 ms beside that key. The first attempt to reproduce it had 5,000 other keys, so no scan reached the key, and showed nothing.

**Cost.** Such a key takes one more request.

**Test.** `read_a_long_history_only_for_a_page_that_starts_at_its_key`.
