# The gateway accepted signatures of any age

**Found by** a model-run comparison of the dependencies with their later releases.

**Symptom.** A version 2 `DELETE` dated 2000, or with `Date: not a date`, deleted the object. A version 4 URL could last ten years. S3 allows 15 minutes and seven days.

**Cause.** s3s 0.14.1 has neither check.

**Options.** s3s 0.16.0 has both, but needs Rust 1.96, and the project builds with 1.95. So `signature_times.rs` has them until that upgrade.

It reads `x-amz-date` before `Date`: with both, the signature does not cover `Date`, so anyone could replace that in a recorded request.

**Tests.** `test_s3_signatures.py`.
