# Deleted buckets returned after a recovery with many buckets

**Found by** an independent model-run test of the changes to bucket descriptors.

**Symptom.** Six nodes had 4,200 further buckets with a quota. The controller and the nodes' copies of the catalog lost 20 deletions. After `admin recover`, 14 empty buckets existed again, although shards had committed their deletions.
Without the further buckets, all 14 stayed deleted.

**Cause.** A shard reported the buckets with `was_deleted` among the IDs of a page, but only the last page sets that flag. The controller then finished its reconciliation without the deletions of the earlier pages.
A page has at most 4,096 descriptors, and fewer if they have large rules.

**Fix.** The report also names each bucket that still has a deletion of an earlier era.

**Test.** `report_a_lost_deletion_in_a_page_that_is_not_the_last`.
