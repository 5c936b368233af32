# A survivor refused voters on a node that it did not know

**Found by** an independent model-run test of the operator's tools, on twelve processes.

- **Symptom.** `admin recover` failed for four shards with "other_voters must be 2 registered nodes", also when repeated.
- **Cause.** The command chose voters from the merge of all maps. One survivor had missed an addition, and had not learned of it, because a node takes registries only from later maps.
- **Fix.** The command chooses only among the nodes in the survivor's own map.
- **Cost.** A voter can be assigned to a node that is down although its zone has a running one. It is repaired like any other.
- **Test.** `choose_no_voter_that_the_map_of_the_survivor_lacks`.
