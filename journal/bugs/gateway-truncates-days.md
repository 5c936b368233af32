# The gateway stored `<Days>1,000</Days>` as one day

**Found by** an independent model-run test of the gateway's XML parsing. The request got 200, and the rule would expire objects after 1 day. `1e3` and `10 000` were cut too.

**Cause.** s3s parses the leading digits of an integer element, and ignores the rest.

**Fix.** The gateway's own pass over the body requires an integer in each such element, `PartNumber` included. Anything else is `MalformedXML`.

**Test.** `test_rule_with_malformed_age_is_not_stored`.
