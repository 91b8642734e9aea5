# After a loss in a table's own topic, its events topic used a `seq` twice

**Found by** the simulator, at the seeds 37193, 58943 and 61334. An independent tester (a model) showed it on real processes.

**Seen.** A `seq` was first a gap record, which was aborted, and then an insert. A consumer that reads aborted records and skips passed `seq`s lost that insert.

**Cause.** The loss is found at a takeover and fails the lane. A failed lane obeys no start and passes no barrier, so it does not make its predecessor's aborted gap records again. Its events went on at the next `seq` all the same.

**Fix.** The events jump over any aborted records at each such loss, with a gap record that covers no commit.

**Turned down.** Making the events' course independent of the failure. Whether a start counts depends on the lane's generation, and a barrier on its copy, so the lane would need a second set of both.

**Cost.** That record, at which Debezium's JDBC sink stops unless gap records are filtered out, as the manual already asks.

**Tests.** `EventsWriterTest.eventsGoOnAboveAbortedSeqsWithNoneMissingWhenTheTablesOwnTopicIsLost`, which replaces one that demanded no jump, and `aNamesakeThatBringsAnEventsTopicToAFailedLaneBeginsAboveAbortedSeqs`.
