# The loss of the last schemas went unnoticed

**Found by** an independent tester (a model), with random power losses, and at the same time by reading.

**Seen.** `schemas` lost the record of an added column. Nothing stopped, and a mirror called the table exact without that column.

**Cause.** The end that the partition had to reach was the offset at the takeover plus the number of records since. Each commit's marker takes an offset too, so every migration added to the slack.

**Fix.** The partition's true offset is saved and checked as that of a table is, and a hole there stops the shard. Committed schemas beyond that offset are passed over, as one may come twice.
The old check stays for deletions at the partition's start, and for checkpoints that have no such offset yet.

**Cost.** A commit with a schema first records its intent, which is one more small write.

**Test.** `PartitionGoesBackIT.aLostSchemaStopsTheShardHoweverManyMarkersAreLeft`.
