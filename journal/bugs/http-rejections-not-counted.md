# No metric counted a node's `retry_later` answers over HTTP and gRPC

**Found by** an independent model-run test of the operator's tools.

**Symptom.** 3,500 connections overloaded one node. It answered 136,596 of 210,000 requests with 503, while `zonemeta_rejections_total` stayed at 0. That
counter was the only input of `ZonemetaOverloaded` and of the dashboard's rejections.

**Cause.** It counts native requests. The frontend refuses a request for its backlog, its queueing delay or memory before it sends one.

**Fix.** Nodes and proxies count each such response in `zonemeta_http_rejections_total`. The alert and the dashboard read it too.

**Cost.** Two header lookups per response. The dashboard counts an HTTP request once more if a worker had rejected it first. A rejected request within a batch
still counts only if a worker rejected it.

**Test.** `count_http_and_grpc_answers_of_retry_later` in [`monitoring.rs`](../../crates/cli/tests/end_to_end/monitoring.rs), and `http_overload` in
[`test_alerts.py`](../../tools/alerts/test_alerts.py).
