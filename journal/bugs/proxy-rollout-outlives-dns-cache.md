# A rolling update of the proxies stopped every cached address

**Found by** an independent model-run test of the deployment files.

**Symptom.** In a model of the Deployment controller and of a DNS cache of 30 s, no put succeeded for 16 s.

**Cause.** The Service is headless, and all old pods stopped within 14 s.

**Fix.** A `preStop` sleep of 35 s keeps a deleted pod serving. `minReadySeconds` would not cover evictions, nor callers that try only one address. It needs Kubernetes 1.30, and has not run on a kubelet.

**Tests.** `test_keep_a_deleted_proxy_serving_until_dns_caches_have_expired` checks the manifest. `test_fail_no_put_during_a_rolling_update_behind_a_dns_cache` performs the update on real proxies in virtual time, with the oldest result that the cache may have at each step. It takes 7 s, where the model took 80 s, and fails without the sleep.
