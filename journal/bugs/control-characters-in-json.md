# Control characters reached the terminal through JSON

**Found by** reading, during an independent model-run test. C1 and bidirectional control characters in a key passed through `--json`, `export -` and usage errors.

**Cause.** JSON requires escapes only for C0 characters, and the argument parser prints its own errors.

**Fix.** All JSON of the command line goes through one function, which writes them as `\uXXXX`. Usage errors are escaped like other errors.

**Cost.** Usage errors have no color. An export scans each line once more.

**Test.** `escape_control_characters_in_exports_json_and_usage_errors`.
