# A relay that was held up read a later epoch's routes

**Found by** the simulator.

**Seen.** The catalog was lost, and `new-epoch` had begun. A shard that it had yet to fence reported a table as live at a position whose change had no event and no gap.

**Cause,** by the trace and by reading. A relay reads the routes last as it starts. This one had accepted the old epoch before, and a new epoch forgets every relation. So it journaled the log with no table's changes, until it next looked at the binding.

**Fix.** `Relay` checks the epoch just after it has read the routes, and starts over if there is a new one. It costs one read of the catalog at a relay's start.

**Test.** `HeldUpRelayTest`.
