# A pause appeared as a clock error

A lead from an independent model-run review: after a pause, a node reported its wall clock as ahead by the pause's length. From
5 s on, it backdated the request IDs that it generated.

A peer's clock reading was dated by when its heartbeat was handled. Heartbeats that had waited out the pause made all peers appear
behind. The reading is now dated by its arrival at the socket. That alone misses a heartbeat that waited outside the machine, so
a reading is dropped if the echo leaves its time uncertain by more than 4 s. The voters' median clock uses the same readings.

If the monotonic clock stops and the wall clock is then stepped forward, that looks like a wrong clock until the next heartbeats
arrive. An ID that is too old is refused, and never misapplied.

Test: `measure_no_clock_error_from_heartbeat_that_waited_for_pause` measured 3,049 ms for a pause of 3 s before.
