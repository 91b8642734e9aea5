# A scan stood still after faults

**Found by** a recorded run with three nodes and three brokers (seed 81003). The source restarted, a node was paused and a broker was killed, all during one copy.
The table stayed at "scanned 75%" until the run ended, and `status` said "the scan's snapshot has been closed".

**Cause.** A scan started over only when no task claimed its snapshot. Readers that stall, as they do while a broker is away, get no more pieces, but one is kept so that others can join its snapshot.
If the source then restarts, that reader never uses its connection again, and so never finds it gone. Each new task failed to join, for ever. A reader that hangs on a half-dead connection had the same effect.
`CopyingTest` has both cases, and neither ended before the fix. The recorded run itself was not traced.

**Fix.** The planner believes a failed join over a claim. A task that finds the snapshots closed says so. They are not offered again, and their readers are ended if they have stalled.
The same holds for a keyed scan whose table was rewritten, or whose source has failed over.

**Why the simulator missed it.** No fault made a reader stall. That takes three seconds without progress from a node that still reports: a paused node falls silent first, a cut connection fails at once, and Kafka is never away for so long.
`HungReads` now makes calls hang for up to nine seconds, and ends their connections meanwhile. Large keyless tables, which share a snapshot for long enough to be hit, were also never drawn.
