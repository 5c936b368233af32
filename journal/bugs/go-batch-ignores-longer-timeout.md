# A Go batch ignored a `TimeoutMs` above `Config.Timeout`

**Found by** an independent model-run test of the clients.

**Symptom.** With a `TimeoutMs` of 30,000 and a `Config.Timeout` of 3 s, its puts failed after 2.8 s.

**Cause.** The batch turned its timeout into a context's deadline, which can only shorten that of each request.

**Fix.** It is also the default timeout of the batch's requests.

**Tests.** `TestApplyTheTimeoutOfABatch`.
