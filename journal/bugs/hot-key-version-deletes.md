# Deleting many versions of one key ended in `outcome_unknown`

An independent model-run test of the limits found this second trigger of [the unbounded queue of a key](hot-key-overload.md). That page has the
cause, the fix and the results. Its test deletes versions.
