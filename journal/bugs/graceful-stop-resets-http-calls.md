# A graceful stop reset HTTP and gRPC calls in progress

**Found by** a lead of a model-run test, and then reproduced with the gRPC library for Python.

**Symptom.** Two channels with 16 callers each listed all three nodes, or two proxies. At a SIGTERM to one, 43 and 36 puts ended in `UNAVAILABLE`
without `zonemeta-error-code`, so their outcome was unknown. None failed without the signal.

**Cause.** The process exited with open connections. Nothing told an HTTP/2 caller to move, and nothing waited for the requests in progress.

**Fix.** After its drain, a node or proxy closes its HTTP listener and shuts each connection down gracefully: HTTP/2 gets `GOAWAY`, and HTTP/1 is closed after
its current response. The process waits up to 1.5 s for that. No put failed in four runs of each case, and the exits were no later.

**Cost.** A connection that stays open, such as one with a `Health.Watch` stream, delays the exit by 1.5 s.

**Requests that outlasted those 1.5 s** were still reset, such as every waiting `read_changes`. After 1 s, each thread's client now ends its operations as their timeouts would, so a write's error has its
request ID. A drain that is unfinished after 6.5 s overlaps the closing, which it used to displace.

**Limits.** A request whose body has not arrived after 1.5 s is reset without being executed. An HTTP/1 request that crosses the close of an idle
connection fails without being executed.

**Tests.** `answer_started_request_and_send_goaway_before_exit`, `answer_the_calls_that_outlast_a_graceful_stop`.
