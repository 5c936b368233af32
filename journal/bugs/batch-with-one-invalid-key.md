# One invalid key failed a whole batch

**Found by** an independent model-run test of the object model. With request IDs, one key of 1,025 bytes made the whole call `invalid_argument`.

**Cause.** The body was parsed as one value, and a request ID validates its key while it is parsed. Any other parsing error, and two
conditions in one request, did the same. Relaxing the ID's parser would have fixed only the first.

**Fix.** HTTP and gRPC convert each request by itself, and its error becomes its result. The Python client needed no change.
Invalid JSON, the request count and the caller's role still apply to the whole batch.

**Cost.** A JSON batch is scanned twice. An unknown field no longer prevents the other requests.

**Tests.** `fail_only_the_invalid_request_of_a_batch`, the batches in `end_to_end/grpc.rs`, `test_invalid_key_fails_only_its_own_request`.
