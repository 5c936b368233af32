# The gateway stored a rule with a malformed filter for the whole bucket

**Found by** an independent model-run test of the clients, with `<Filter>logs/</Filter>` and `<Filter Prefix="logs/"/>`.

**Cause.** s3s skips text and attributes of a container element, and the gateway checked only element names.

**Fix.** Every XML body is `MalformedXML` with text beside elements, or with an attribute other than `xmlns`. So is a rule with neither `Filter` nor `Prefix`.

**Elsewhere.** `<Object VersionId="1">` in a bulk deletion deleted the current version, and is refused too.

**Tests.** `test_rule_with_malformed_filter_is_not_stored`.
