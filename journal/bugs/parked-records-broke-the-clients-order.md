# A parked lane broke the order of events, and the cuts

**Found by** an independent tester (a model).

**Seen.** 14 events came after cuts that lay beyond them, and updates that changed lane came as an insert long before the delete. By reading, a late consumer of a shared partition got them out of order too.

**Cause.** The client ignored `parked`, and took every partition to be in log order.

**Fix.** A subscription of events waits while one of its lanes is parked, and `heldUpBy()` says so. Before it delivers from a partition with several lanes, a `Survey` reads the round's headers and notes the lanes with late records. Each of those must have its next record at hand before any is delivered.

Turned down: holding only the parked table, as a cut would then hold half of a transaction. Also looking ahead for every lane with no survey, which reads a partition once for each table that was idle for long.
Rows do not wait. Their cuts already say that the table is not exact, as for any failed one, and its changes come late with their true positions.

**Cost.** A parked table holds up the other events of the subscriptions that include it. A consumer of events that is behind by more than its buffer fetches shared partitions twice, and delivers only after the first pass.

**Test.** `ParkedLaneTest.eventsWaitForTheParkedOnes` and `eventsThatLieBehindLaterOnesComeInLogOrder`.
