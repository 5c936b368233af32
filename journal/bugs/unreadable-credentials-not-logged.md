# Unreadable credentials were ignored without a log line

An independent model-run test of the operator's tools found it by reading, and showed it on a node that ran as another user than root.

- **Symptom.** After `install -m 600` of a renewed certificate as root, the node kept the old one and logged nothing. During a replacement of
  the CA, the first sign would be failed connections, or a failed start.
- **Cause.** The reload thread logged files that it could not parse, and dropped the errors of those that it could not read.
- **Fix.** It logs the first of consecutive read errors.
- **Test.** `report_a_certificate_that_cannot_be_read`.

By reading, the same test found that the last step of replacing the CA omitted the proxies, whose callers' old connections would have stayed open.
`docs/operations/security.md` now includes them.
