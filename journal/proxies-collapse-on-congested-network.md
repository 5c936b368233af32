# Through proxies, a congested network serves almost nothing

**Found by** a model-run developer, who checked [a change to the window](keys-starve-through-proxy.md) against the commit before it. **Open.**

**Symptom.** `congestion.toml --proxies 3` puts 540 clients, the proxies and nine nodes behind one packet queue. One run of 15 s each:

| Offered per second | Successes/s before that change | After it |
|--:|--:|--:|
| 2,430 | 580 to 2,200 | 1,700 to 2,400 |
| 8,100 | 7, at the end | 3 to 5, at the end |

Nearly all failures are `retry_later`, and service is normal 1 s after the overload. Direct clients get 2,770 operations/s.

**Presumed cause.** A proxy's window competes with those of all its callers for the same queue, and shrinks to the size of one of them. The callers' requests and
the proxy's rejections keep the queue at its target. At 26,700 offered, callers sent 4,500 requests/s, of which 15 succeeded. The proxies' windows were not measured, and no fix was tried.

**Test.** `test_proxies_keep_serving_on_a_congested_network` is the expected failure.
