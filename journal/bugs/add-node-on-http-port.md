# `admin add-node` accepted another node's HTTP port

**Found by** an independent model-run test of the operator's tools.

**Symptom.** It registered a node that could never bind its port, although `admin init` refuses the same addresses.

**Cause.** Only the controller compared addresses, and its registry has no HTTP ports.

**Fix.** The command refuses a new port that is adjacent to another node's on the same host.

**Cost.** It assumes PORT + 1 for each node's HTTP port. With a hand-written `http_address`, it can refuse a free port or accept a used one.

**Test.** `refuse_to_add_node_whose_ports_overlap_those_of_another`.
