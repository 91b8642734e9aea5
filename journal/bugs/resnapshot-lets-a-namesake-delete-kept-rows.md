# A `resnapshot` lets a namesake delete kept rows (open)

**Found by** an outside tester of the latest fixes.

**Seen.** With no node running, a failed `debezium` table was dropped, made again and given a `resnapshot`. Its kept rows got deletes.

**Cause.** The request makes the lane `pending`, which [the earlier fix](namesake-deleted-kept-rows.md) does not cover.

**Not tried yet.** Going by whether the lane has seen a rename, and not by its state, would mend this and [the swap](swap-of-a-kept-table-passes-for-a-drop.md).

**Test.** `ConsumerFactsTest.soDoesOneThatGetsAResnapshotMeanwhile`, marked as a known issue.
