# A repair began in the middle of a topic that was made again

**Found by** a reading of the code, and reproduced by the test below.

**Seen.** The reader found no beginning, though every record was there. That costs a `truncate`, or fails a `debezium` table.

**Cause.** Each node remembers the offset at which its last read of a lane ended, and went on from there in whatever topic had the name.

**Fix.** It does so only if the record that it last read is still at that offset.

**Cost.** One more fetch for each such read.

**Test.** `RemadeTopicIT.aRepairForgetsWhereItStoodInTheFormerTopic`.
