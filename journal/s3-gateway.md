# PutBucketVersioning in the S3 gateway

S3 clients create a bucket and then enable its versioning. zonemeta fixes versioning at creation.
The options were compared by reasoning; only the last was built.

| Option | Result |
|---|---|
| Delete an empty bucket and recreate it with versioning | `delete_bucket` checks emptiness atomically, so no object is lost. But between the two steps requests get `NoSuchBucket`, a crash loses the bucket, and a concurrent `DeleteBucket` is undone |
| Make every bucket versioned, and let the gateway delete old versions while S3 versioning is off | An overwrite becomes two writes, a crash between them leaves a hidden version, and the setting needs a store of its own |
| Answer 200 and change nothing | The client believes that overwritten data is kept |
| Select the setting with a gateway option, accept a request for it, and refuse a change | Chosen. No request gets a wrong answer, and the usual create-then-enable sequence works with `--versioning` |

## Wrong guesses

- The first test repeated a completion without its `If-Match`, and got `NoSuchUpload`. zonemeta recognizes a repeated
  completion by a digest that includes the condition. The test now repeats the identical request.
- Killing a zone does not exercise `outcome_unknown`: four runs of 10,000 files had none, because the client fails over
  within the gateway's 10 s timeout. Pausing all three nodes gave `not_committed`. Pausing two in rotation gave both
  results (4 of 6 committed), so the test does that.
