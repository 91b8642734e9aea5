# A table that was truncated and loaded again was planned as an empty one

**Found by** an outside tester of [an earlier fix](truncated-table-never-went-live.md), who read it in the code.

**Seen.** The copy that a truncate begins had an estimate of no rows and no bytes, however much the same transaction had loaded.

**What follows,** by the code: the rows come out right. But a `debezium` table, or one with no index, is read in one go by one reader, and not in a scan. Its window is never archived,
its first chunks are not held to `added_lag_ms`, and `status` cannot tell how far it is.

**Cause.** The estimate comes with a start mark, and this copy has none.

**Fix.** After a truncate the table is the sum of its changes, so the lane adds them up.

**Turned down.** The size from before the truncate. A large table that stays empty would wait for its turn among the large ones.

**Cost.** None.

**Test.** `TruncatedTableTest.theCopyIsPlannedForWhatHasBeenLoadedSinceTheTruncate`.
