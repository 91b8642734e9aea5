# A consumer of events held a whole transaction in memory

**Found by** an outside tester of the clients. It came with the ordering of early events in 0.5.0.

**Seen.** One transaction altered and filled two tables of a shared topic. FraudConsumer ran out of 256 MB at every start.

**Cause.** Before it delivers a table's record, the client must know that lane's next early record. It queued everything in front of that one, with no limit.

**Fix.** `Scout` reads ahead of the queue, and keeps only each lane's first few records, 16 MB in all. The rest are fetched again.

**Turned down.** A header that says whether an early record precedes a table's record. Each partition can hold a long run in front of the record that the other waits for, so one must be read twice anyway.

**Cost.** Such a transaction's early records are fetched twice, or more often if several lanes have long runs.

**Test.** `EventsTest`.
