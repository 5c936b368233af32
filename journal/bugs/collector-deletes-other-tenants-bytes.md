# A record of one bucket made the gateway delete another bucket's bytes

**Found by** an independent model-run test of the documented assumptions. A tenant put another bucket's location into its own, and deleted that record.

**Cause.** zonemeta stores any location, and the gateway's collector checked only the volume.

**Fix.** A blob ID ends with 8 bytes of the SHA-256 of its bucket's name. Reads refuse a blob of another bucket, and the collector acknowledges it without deleting it.

**Cost.** Blobs of earlier releases have no hash and stay unchecked until they are copied. An earlier gateway reads the new blobs, but does not delete them.

**Tests.** `test_record_of_another_bucket_neither_reads_nor_releases_a_blob`.
