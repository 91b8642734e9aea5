# A kept table lacked its last rows, and nothing said so

**Found by** an outside tester of the fixes.

**Seen.** A partition under `on_drop = "keep"` was dropped, and its last rows never reached its topic. It was reported as `retired`, like one that is whole.

**Cause.** While a table is not live, changes to rows that it has yet to read go to `early` alone, and the copy brings their effect to the topic. After a drop there is nothing to copy.

**Fix.** Such a lane is retired with an `error`, which stays in its `last_report` and reaches the client's cut. Its merger logs a warning. So does a lane whose drop lay in a gap.

**Still open.** The rows themselves. Those that were never read are gone with the table. The changes in `early` could be read back and emitted, but they may be of rows that the topic lacks, or
has in another shape, so its counts could go negative. That was not tried.
Only the unread rows are beyond any fix: two tables that differ in a row which is never written or read leave the same bytes after their drops. A row that `early` shows inserted and never removed could be emitted, so that part is a bug.

**Cost.** A lane's saved state has one more field, which is absent unless it is true. A table that happens to be whole gets the `error` too, if it was not live at its drop.

**Test.** `KeptRowsTest.aTableThatWasNotLiveAtItsDropIsReportedAsIncomplete`, and the simulator, which compares each kept lane that retires without an `error` with its table.
`KeptRowsTest.earlyChangesReachTheTopicOfADroppedTable` shows what is open.
