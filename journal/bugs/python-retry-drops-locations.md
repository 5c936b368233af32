# The Python clients sent other arguments than the caller had passed

**Found by** independent model-run tests of the clients. With a generator as `locations`, a retry of `AsyncClient` committed a record without locations. `stream_requests` wrote the last key of a reused `Put` three times. `Client` sent `bytes` as Base64, so an existing key was `NoSuchKey`.

**Cause.** A request kept the caller's objects unchecked, and each attempt encoded them again. An exception in that encoding also ended the stream's sender.

**Fix.** `Request` copies its body when it is built (`arguments.py`). Bytes, iterators, unknown types and a required field that is `None` get `invalid_argument`, and are never sent. `stream_requests` builds each request before it takes the next.

**Rejected.** Converting an iterator to a list: an application that repeats the same `Put` after `RetryLater` would still send no locations.

**Elsewhere.** The Go client encodes a request once, before its first attempt, and its types exclude the other cases.

**Cost.** A few microseconds per request. A generator as `locations`, which the type hints never allowed, now fails in `AsyncClient` too.

**Tests.** `python/tests/test_arguments.py` and `test_repeat_the_arguments_as_they_were_at_the_call`.
