# A Go client with one host name never left a proxy that was cut off

**Found by** an independent model-run test of the clients.

**Symptom.** Every put failed for the 40 s of a partition, while two proxies of the name were ready.

**Cause.** A name was one endpoint, and was resolved only at a dial. The proxy answered `retry_later`, so its connection lasted, and the next endpoint was the same one.

**Fix.** Each IP address is an endpoint, and failures repeat the lookup, as in Python and Rust.

**Tests.** `TestFailOverWithinOneHostName` and `TestFollowTheReplacementOfTheOnlyAddress`.
