# A relay gave up on a head under 1,000 late batches

**Found by** a developer (a model), by reading.

**Seen** in a unit test. A paused relay's old batches hid the head from the next one, which cost a gap or a halt.

**Cause.** The search had a limit, as a Kafka that has gone back has no head to be found.

**Fix.** It goes on to the journal's start, which mergers keep near.

**Cost.** After a restore of Kafka, the first relay reads each shard's backlog backwards, a batch for each request, before the halt comes.

**Test.** `RestoreDetectorTest.theHeadIsFoundUnderAThousandLateBatches`, unmarked and unchanged.
