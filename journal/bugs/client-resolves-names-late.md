# The Rust client resolved host names too late

Found by an independent model-run test of the clients.

| | A name that was never used | A name that was not used recently |
|---|---|---|
| Fault | One zone of 18 nodes is lost with the first name server, so each lookup takes 5 s | Six nodes restart in turn on new IP addresses while the client is idle. The old ones are silent |
| How it showed | Three running clients at one call per second failed calls until 12, 25 and 52 s after the loss | Calls failed for 15 and 20 s in two runs |
| Cause | The first dial of each node started its lookup, which took the whole timeout | Only a use refreshes a name, and that dial still got the previous result |
| Fix | With each new map, the client looks up the unknown names, 32 at a time | A dial waits up to 50 ms for a refresh |
| The same case afterwards | No call failed | No call failed |
| Cost | One lookup per node and process, also in a command | Up to 50 ms per dial |
| Test | `resolve_names_of_nodes_before_they_are_dialed` | `wait_briefly_for_refresh_of_stale_name` |

The first fix needs the second, because it makes more results old.

## What remains

An idle client still dials an old address if the refresh takes over 50 ms, and [ends that dial](dial-of-former-address.md) when the refresh does. A process that starts while lookups are slow has [its own fix](start-with-silent-name-server.md).
