# A rolling update of the proxies stopped every cached address

**Found by** an independent model-run test of the deployment files.

**Symptom.** In a model of the Deployment controller and of a DNS cache of 30 s, no put succeeded for 16 s.

**Cause.** The Service is headless, and all old pods stopped within 14 s.

**Fix.** A `preStop` sleep of 35 s keeps a deleted pod serving. `minReadySeconds` would not cover evictions, nor callers that try only one address. It needs Kubernetes 1.30, and has not run on a kubelet.

**Tests.** `test_keep_a_deleted_proxy_serving_until_dns_caches_have_expired` checks the manifest. The model took 80 s, so it is no longer among the tests.
