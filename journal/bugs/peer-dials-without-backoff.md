# Dials to peers prolonged a network slowdown

**Found by** an independent model-run test: 18 nodes had no write for up to 87 s after a slowdown of 6 s. The heartbeats' part of that has its own entry.

**Cause.** A worker redialed every 40 ms, each time with a TLS handshake, while the queue was longest. Its timeouts used a round trip that lags three heartbeats behind a growing queue.

**Fix.** The interval doubles up to 1 s, and is at least four round trips. Timeouts also use the latest heartbeat's delay and the local queueing delay.

**Tests.** Those in `dial_policy.rs`. With both parts, the finder's case had no write for 10.5 s (one run). This part was not measured alone.

**Cost.** After a cut of TCP alone, a connection returns up to 1 s later. Resumed heartbeats end the backoff at once.
