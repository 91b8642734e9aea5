# A swap under `on_drop = "keep"` passes for a drop (open)

**Found by** an outside tester of the latest fixes.

**Seen.** The new table, made with `LIKE`, failed for lack of its identity. Once mended it went live, and the sink had 100 rows for the source's 50. 0.4.0 does not have this.

**Cause.** [An earlier fix](namesake-deleted-kept-rows.md) abandons the rows of any failed lane whose relation is gone, also if the lane has seen the rename.

**Not tried yet.** Saving that the lane has seen a rename, and repairing it then.

**Test.** `ConsumerFactsTest.aKeptTableThatIsSwappedIsRepairedThoughTheNewOneFailsAtFirst`, marked as a known issue.
