# One stray record stopped the client for good

**Found by** an outside tester of the clients.

**Seen.** Somebody wrote a test record to a table's topic. Every consumer threw at it, with or without a bookmark, and also after the `resnapshot` that the manual prescribes.

**Cause.** The client refused any record without Tidemark's headers, and such a record stays in the topic.

**Fix.** It passes over such a record. That hides no loss, as each lane's `seq`s are still checked. `verify` names the record as before.

**Cost.** None.

**Test.** `SeemingLossTest.anotherProgramsRecordStopsNoConsumer`.
