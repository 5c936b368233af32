# `congestion.toml` completes 98.7% of its operations instead of 99% (open)

**Found by** the project's own benchmark. The other operations get `retry_later` from the client's window. None times out.

**Cause.** The burst is the network's capacity. An operation takes 4.9 packets, so 2,430 per second need 11,900 of 12,000, and bursts of single clients exceed that. The header dates from
before every read was confirmed. An answer now takes over 40 ms, so the request's acknowledgement needs a packet of its own.

| Attempt | Success, one run each | Why it was not kept |
|---|--:|---|
| None (two runs) | 98.6 and 98.7% | |
| Idle time earns the window a credit of 0.5 s | 98.8% | No gain |
| A target delay of 125 ms | 99.07% | Hardly more than the target, and nearer to TCP's retransmission timeout |
| A call waits for the window for half of its timeout | 99.2% | It absorbs only the first seconds. `keep_throughput_under_overload_and_recover_after_it` and one more test failed |

Not tried: longer intervals between frames and heartbeats, which would save packets and slow every operation and failover.

`test_congestion_fails_under_one_percent` is the expected failure.
