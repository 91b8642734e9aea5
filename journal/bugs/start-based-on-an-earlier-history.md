# After a restore, a table could be repaired right after its new copy

**Found by** the simulator, in one seed of 40,000, once a restore excused a repair only until the table was live.

**Seen.** A restored table was copied again, went live, and was repaired at once.

**Cause.** The coordinator wrote start marks for the new epoch while the shard's last report was still of the old one. Their basis was a position of the old history, which lay above all of the new, so the
merger heeded each of them.

**Fix.** A table is not started while one of its shards last reported in another history.

**Cost.** None, as the start that counts comes after that report anyway.

**Test.** `LaggingLaneTest.noStartIsBasedOnAReportOfAnEarlierHistory`.
