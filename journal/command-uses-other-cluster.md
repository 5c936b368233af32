# A command used whichever cluster answered first

**Found by** the model that fixed [the same fault in proxies](proxy-starts-with-other-cluster.md), and shown on two clusters by an independent
model-run review. With another cluster's node first in `--endpoint`, all of 20 commands used that cluster.

**Cause.** The first handshake decided.

**Fix.** A command first asks all its endpoints. It uses the cluster of more than half of them. Without a majority, it fails if several clusters answer.

**What remains.** If only the other cluster answers, a command uses it. The proxy's rule would also refuse the default endpoints of a local cluster
with other ports, and a list with removed nodes during an outage. A direct Rust client still uses the first answer: its constructor is synchronous, and
comparing endpoints would delay its first request during a zone's loss. `known_issue_use_other_cluster_from_client_whose_own_is_down` shows that.

**Cost.** One more handshake per endpoint. If half of the endpoints or more hang, a command starts a fifth of its timeout later, at most 5 s.

**Test.** `run_command_only_in_cluster_of_most_endpoints`.
