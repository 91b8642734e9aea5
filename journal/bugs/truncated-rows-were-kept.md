# Rows that a `TRUNCATE` had removed outlasted the drop of a kept table

**Found by** an outside tester of the fixes.

**Seen.** A table under `on_drop = "keep"` was truncated and then dropped. Its former rows stayed downstream.

**Cause.** `debezium` has no truncate, so a repair deletes the rows one by one. The drop ended that repair, and kept whatever was left. The deletes after a rename were cut short in the same way.
A table of any format that was not followed at the time, as after a gap, took no note of the truncate.

**Fix.** A lane saves that its rows await their deletes, from the truncate or the rename until it is empty or live again. This replaces its note of a rename. Such rows do not outlast a drop.
Journal from before 0.5.0 is replayed as it was.

**What the fix missed.** A lane that had put off its `truncate` after a loss or a restore kept its rows whatever it saw afterwards. The simulator found that.
Now they stay only if a table of the restored source still has that id, as it may be another table.

**Still open, with no fix possible.** A truncate in a gap, or of a table that is not published, reaches no lane.
The source remembers nothing of it after the drop. The rows stay, and the lane's last report [says](kept-table-lacked-its-last-rows.md) that they may be out of date.
`UnseenTruncateTest.itIsEmptiedAllTheSame` shows it. With a heartbeat in place of its truncate, the journal that is left has the same bytes, and the rows must stay.
So whatever empties the one table also destroys the other's only copy. Only a trigger on each captured table could have the source remember, as event triggers do not fire on `TRUNCATE`.

**Cost.** Rows that were written after the truncate are deleted too, if the drop comes before the repair ends. They cannot be told from the older ones without the table. The last report says so.

**Test.** `KeptRowsTest.aDropDoesNotKeepRowsThatAwaitTheirDeletes`, `norDoesANamesakeLeaveThem`, `aRenameAfterALossCountsUnlessItsIdMayBeAnothers`, and `KeptRowsIT`.
