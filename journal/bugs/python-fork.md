# After a fork, the Python client delivered responses to the wrong call

Found by an independent model-run test of the clients.

## How it showed

A client made one call, and its process then forked into a pool of four workers. Of 800 gets, 17 to 170 returned another
key's record. Of 800 puts, 113 to 194 returned success without being stored, and as many raised `PreconditionFailed`
although they had committed.

## Cause

Each child inherited the pool's idle connections, so all sent on one socket, and whoever read first took the response.
Nothing tied a response to its request. The pool's lock was inherited too, in whatever state it had.

## Fix

Each idle connection carries the PID that opened it, and another process closes its copy instead of using it. The pool
has no lock any more: `list.append` and `list.pop` suffice. `os.register_at_fork` was rejected, because a server that
forks in C need not run those hooks.

Comparing `key` and `request_id` was the first idea for verifying a response. It cannot cover `no_such_key`,
`precondition_failed` or a listing, which name neither, and the false `PreconditionFailed` was the worst symptom. Each
request therefore carries a random `Zonemeta-Call-Id` header, which nodes and proxies repeat. The fields are compared as
well, because 0.2.0 does not repeat the header. A mismatch counts as a lost response.

## Cost

36 bytes per request and per response. The time was not measured.

## Test

`python/tests/test_fork.py`, and `test_repeat_a_request_that_gets_the_result_of_another`.
