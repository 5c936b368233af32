# An idle server accepted a revoked credential from its prefetched copy

**Found by** an independent model-run test of [the prefetch](named-credentials-stop-with-controller.md), on six processes with 600 more nodes registered.

**Symptom.** A credential with a timeout of one hour was revoked. 4 s later, 32 connections opened at once to each server that had had no named caller. Two nodes answered 2 and 5 of the gets, although they reached the controller.
The timeout held, but the documents allow it to delay a revocation only without the controller.

**Cause.** At that size the prefetched copy can be 30 s old. The first caller waited for a new read, but callers that arrived during that read did not.

**Fix** ([`directory.rs`](../../crates/http/src/authorization/directory.rs)). Every caller waits until that read has ended.

**Cost.** Without the controller, each new named connection in the first 2 s waits up to 2 s, as the first one did.

**Test.** `delay_every_caller_until_a_read_has_followed_the_prefetch`.
