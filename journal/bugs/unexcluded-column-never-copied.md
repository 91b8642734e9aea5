# A column that was no longer excluded was never copied

**Found by** an outside tester of the operator's tools.

**Seen.** With the nodes down, a column was added and the last column was taken out of `exclude_columns`. The table stayed `live`, and its `exact` deletes named rows that consumers never had.

**Cause.** The relay described the old log by the new config. The lane took the longer shape for an `ADD COLUMN` full of NULLs, and the coordinator's audit then found nothing amiss.

**Fix.** The relay leaves the column out until the start mark that brings it in, by [the record of withheld columns](../withheld-columns.md). A lane also refuses a shape with a column that its own leaves out.
That would have missed lanes which 0.4.0 saved, so a logged shape says too how many columns the table had before. The coordinator audits each new layout, not each table once.

**Cost.** Two optional fields in a shape.

**Test.** `MovingExclusionsIT.aColumnThatIsNoLongerExcludedIsCopiedAndNoEventIsLost`, and two cases in `MergerTest`.
