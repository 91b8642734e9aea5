# `on_schema_change = "stop"` missed a swap of tables

**Found by** an outside tester of the fixes to DDL and exclusions.

**Seen.** Another table with the same columns took the name while the lane was not following. It was repaired to the other's rows with no `resnapshot`.

**Cause.** [The earlier fix](stop-bypassed-while-not-logged.md) kept a fingerprint through a start only for the same relation.

**Fix.** It is kept for another relation too, whose fingerprint never continues it. After a table has been retired, a namesake still counts as new.

**Cost.** None.

**Test.** `UnannouncedRewriteTest.aTableThatIsToStopDoesSoIfAnotherTableHasTakenItsName`.
