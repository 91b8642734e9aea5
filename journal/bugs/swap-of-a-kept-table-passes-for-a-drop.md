# A swap under `on_drop = "keep"` passed for a drop

**Found by** an outside tester of the latest fixes.

**Seen.** The new table, made with `LIKE`, failed for lack of its identity. Once mended it went live, and the sink had 100 rows for the source's 50. 0.4.0 does not have this.

**Cause.** [An earlier fix](namesake-deleted-kept-rows.md) abandoned the rows of any failed lane whose relation was gone, also if the lane had seen the rename.

**Fix.** A lane saves that it has seen its table take another name, and its state no longer counts. `KeptRows` has the rules.

**Still open, with no fix possible.** A rename in a gap, or of a table that is not published, reaches no lane. If the old table is then dropped, the log and the source's catalog
are the same as after a drop, and the two call for opposite output. The rows stay, as deleting them could destroy the only copy. 0.4.0 repaired the table in both cases.

**Cost.** A lane's saved state has one more field, which is absent unless it is true.

**Test.** `ConsumerFactsTest.aKeptTableThatIsSwappedIsRepairedThoughTheNewOneFailsAtFirst`, and `KeptRowsTest.aSwapInAGapIsRepairedThoughTheOldTableIsGone` for what is open.
