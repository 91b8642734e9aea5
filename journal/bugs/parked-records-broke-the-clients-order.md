# A parked lane broke the order of events, and the cuts

**Found by** an independent tester (a model).

**Seen.** 14 events came after cuts that lay beyond them, and updates that changed lane came as an insert long before the delete. By reading, a late consumer of a shared partition got them out of order too.

**Cause.** The client ignored `parked`, and took every partition to be in log order.

**Fix.** A subscription of events waits while one of its lanes is parked, and `heldUpBy()` says so. Before it delivers from a partition with several lanes, a `Survey` reads the round's headers and notes the lanes with late records. Each of those must have its next record at hand before any is delivered.

Turned down: holding only the parked table, as a cut would then hold half of a transaction. Also looking ahead for every lane with no survey, which reads a partition once for each table that was idle for long.
Rows do not wait. At first their cuts went on too, with the table not exact, so its changes came below cuts that had been given. Those cuts are now left out.
Turned down: giving late changes the present position, which is not the one that Kafka holds.

**Cost.** A parked table holds up the other events of the subscriptions that include it, and the cuts of those of rows, so BillingMirror commits nothing meanwhile. A consumer of events that is behind by more than its buffer fetches shared partitions twice, and delivers only after the first pass.

**Still open.** A copy that waits to replace kept rows also comes below earlier cuts. The same fix would stop all cuts for the length of a copy, at every detach of a healthy pipeline, so we did not try it. `ReplacingCopyTest` is marked.

**Test.** `ParkedLaneTest.eventsWaitForTheParkedOnes`, `noRowFollowsACutThatLiesBeyondIt` and `eventsThatLieBehindLaterOnesComeInLogOrder`.
