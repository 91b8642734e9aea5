# Giving up parked deletes left a keyless table's rows for good

**Found by** an independent tester (a model), in 2 of 2 runs.

**Seen.** A `debezium` table with no key had a parked record, and then lost all its rows. After `resnapshot --fresh` its topic added up to 110 rows for 10.

**Cause.** `LaneOutput.giveUp` went by the merger's digest and first `seq`, which count the parked records. An empty digest called for no deletes.

**Fix.** The mark carries what the lane's report counted before its records were parked, and the deletes begin there.

**Cost.** One more field in a mark. It is absent in older ones, which act as before.

**Test.** `GivenUpDeletesTest`.
