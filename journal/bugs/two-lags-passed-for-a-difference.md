# A table with several `partitions` could be repaired as its copy ended

**Found by** the simulator, in one seed of 40,000, once DDL excused a repair only until the table was live.

**Seen.** A table had harmless DDL during its copy. When the copy ended it was started again, and repaired.

**Cause.** The coordinator takes a difference between lanes for real if it sees the same one twice. It compared only the layout and the generations. So a lane that was behind at the DDL,
and again at the last chunk, seemed stranded.

**Fix.** It compares the lanes' states too.

**Cost.** None.

**Test.** `LaggingLaneTest.twoMomentsAtWhichALaneIsBehindDoNotAddUpToADifference`.
