# A proxy does not start serving while half of its endpoints are decommissioned (open)

**Found by** the model that [fixed a proxy's choice of cluster](proxy-starts-with-other-cluster.md), as the cost of that fix.

**Symptom.** The proxy stays unready, and logs the endpoints that "do not answer and are not registered". Removing them from `--endpoint` ends that.

**Cause.** More than half of the endpoints must answer for one cluster or be in its registry. The registry drops a decommissioned node, so its address looks like that of another cluster that is down.

**Not fixed.** The proxy would need the addresses of removed nodes, which the map lacks. Adding them was not tried.

**Test.** `known_issue_refuse_proxy_start_when_half_of_endpoints_are_decommissioned`.
