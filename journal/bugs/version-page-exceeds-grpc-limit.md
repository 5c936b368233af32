# A page of versions exceeded the default message limit of gRPC clients

**Found by** an independent model-run test of the clients. 1,000 versions with long keys and metadata had 5.07 MB.

**Cause.** The limit counted no keys, and the page ended only after the entry that reached it.

**Fix.** It counts keys and each entry's fixed fields, and the page ends before the entry that would exceed it. That also covers uploads and garbage.

**Tests.** `count_long_keys_toward_the_size_of_a_page`.
