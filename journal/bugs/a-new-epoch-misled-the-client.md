# After `new-epoch`, the client mixed the histories or reported a false loss

**Found by** an independent tester (a model).

**Seen.** Up to 28 changes that a restore had undone came after cuts of the new epoch. In a shared topic, a live table's records were reported as lost.

**Cause.** Output is committed more often than reports, so the last records of a lost history are in none. They waited at the head of their partition until the lane's seq jumped.

**Fix.** In the first round of an epoch, the `Survey` reads the partitions of idle lanes to their ends, or to that epoch's first record. The records that go on from a lane's reported seq count as due.

**Cost.** After a new epoch, and at each opening from then on, the first cut waits for that reading.

**Test.** `NewEpochTest.uncountedRecordsOfTheLastEpochComeBeforeTheFirstCutOfTheNewOne` and `uncountedRecordsOfTheLastEpochHideNoRecordOfANeighbourThatStartsFirst`.
