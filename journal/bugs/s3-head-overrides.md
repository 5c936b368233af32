# The S3 gateway's HEAD ignored `response-*` parameters

**Found by** an independent model-run test of the clients.

**Symptom.** `HeadObject` accepted `response-content-type` and the five like it, but returned the stored headers.

**Cause.** s3s applies them only to a get.

**Fix.** The gateway applies them to a head.

**Test.** `test_head_overrides_response_headers`.

The same test of the clients saw `SignatureDoesNotMatch` for boto3's `CreateBucket` with a version 2 signature. botocore signs `/BUCKET/` and sends `/BUCKET`, so the refusal is
correct, and is now a stated limit. `test_version_2_signature_must_cover_the_path_as_sent` shows that the request succeeds with the slash.
