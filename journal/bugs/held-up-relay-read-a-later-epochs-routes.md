# A relay that was held up read a later epoch's routes (open)

**Found by** the simulator.

**Seen.** The catalog was lost, and `new-epoch` had begun. A shard that it had yet to fence reported a table as live at a position whose change had no event and no gap.

**Cause,** by the trace and by reading. A relay reads the routes last as it starts. This one had accepted the old epoch before, and a new epoch forgets every relation. So it journaled the log with no table's changes, until it next looked at the binding.

**Fix.** None is in the code. With `Relay` checking `isOfPresentEpoch` just after it has read the routes, the test passes.
That one more read gives every seed another course, and two below 3,200 then failed for [other causes](../simulator-sweep.md#with-the-stricter-oracles). No time was left for those.

**Test.** `HeldUpRelayTest` is marked.
