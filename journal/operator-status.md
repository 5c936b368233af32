# Telling the operator the truth

## The status survey

On 600 healthy nodes, `zonemeta status` reported 259 to 294 as live. It dialed all of them at once, gave each one attempt, and took
a missing answer for a failure. `admin recover` would have acted on that.

| Option | Verdict |
|---|---|
| A longer timeout | Every status during an outage would wait for it, and a client that cannot reach a zone would still call it down |
| Ask the controller | The status is needed most when the controller is down |
| Let each answer carry the node's view of its peers, and the leaders that it follows | Chosen |

A node is down if it does not answer and no peer hears it. At most 48 queries run at once. A node that no peer reports as down gets
three attempts, and one that they do gets no further one, so a hung zone costs little. If the timeout leaves nothing known about a
node, the status is an error. A node that hears no peer gives no verdicts, because it may be the one that is cut off.

`admin recover` failed on hung nodes for another reason: an unanswered inspection counted as a write with an unknown outcome.

## Names

A dial gave its lookup 2 to 3 s and then cancelled it, so a resolver that needs 5 s never delivered. A longer timeout would have put
5 s into every reconnection during the outage. Lookups now outlive their dials, and known names are refreshed in the background.
The heartbeat thread's own resolver, which looked up one peer after another, is gone. A DNS library would bypass `nsswitch.conf`.

## Copies of a node

A peer echoed whichever process had sent the latest heartbeat, so a copy took support away from the original. Only the process at the
registered address can echo, and peers now ignore any other while that one does. Making the copy exit was not built: nothing can be
sent to it, because every answer goes to the registered address.

## Addresses

An `admin` command for a changed address would be a step that an operator can forget. Each node instead reports the address in its own
configuration. A process that no peer has reached may change the registry only while the node is down, so a copy cannot take it over.
