# `AsyncClient` stored a `volume_id` of `None` as 0

**Found by** an independent model-run test of the Python client's argument checks. The put succeeded over gRPC, and its record named volume 0.

**Cause.** Protobuf takes `None` for an absent field. The check of required fields did not look into locations.

**Fix.** Copying the arguments refuses such a location with `invalid_argument`.

**Test.** `test_refuse_a_value_that_would_be_sent_as_another`.
