# A `resnapshot` let a namesake delete kept rows

**Found by** an outside tester of the latest fixes.

**Seen.** With no node running, a failed `debezium` table was dropped, made again and given a `resnapshot`. Its kept rows got deletes.

**Cause.** The request makes the lane `pending`, which [the earlier fix](namesake-deleted-kept-rows.md) does not cover.

**Fix.** A start goes by whether the lane has seen a rename, and not by its state, as for [the swap](swap-of-a-kept-table-passes-for-a-drop.md).

**Test.** `ConsumerFactsTest.soDoesOneThatGetsAResnapshotMeanwhile`.
