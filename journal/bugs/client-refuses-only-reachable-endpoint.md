# A new client refused its only reachable endpoint

**Found by** an independent model-run review of [the choice of a client's cluster](command-uses-other-cluster.md), on real processes. With two endpoints, of which one
did not resolve or both were forwarded and a zone was down, every call of a new client got `retry_later`. Release 0.2.0 served them.

**Cause.** The client required that more than half of its endpoints answer or are in the registry. A registry has no translated address, and one of two is no majority.

**Fix.** If no endpoint answers for another cluster, the client refuses only where the registry is evidence: it has the endpoint that answers, and lacks more than half.

**Cost.** A client whose own endpoints are all down again uses another cluster with the same CA at one of two endpoints, or at a translated one, as a client with a
single endpoint does. A proxy keeps the stricter rule, since it serves many callers and can wait.

**Test.** `use_only_reachable_endpoint_of_two_or_behind_address_translation`.
