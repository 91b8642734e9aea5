# Taking a column off `exclude_columns` loses events

**Fixed** on PostgreSQL, but for [some cases](edited-exclusions-still-cost-events.md). Found by an outside tester of exclusions.

**Seen.** The tester took a column off the list, and its table got a gap. The cases below come from the code and from two unit tests that failed without the fix. `EditedExclusionsIT` was not seen to fail for this cause.

**Cause.** The relay lets the column in at the table's next start mark, or when it restarts. But a lane does not always take the new shape there:
- In `debezium` it first deletes the old rows, and it stopped following for all that time.
- With `"stop"` it fails, and keeps its old shape. So does a lane that ignores the mark as stale. It took the wider rows for a gap.
- It also stopped following at DDL whose definition had the column.

**Fix.** While the old rows are deleted, changes go to `early` in the start's shape. A lane that has not had its start cuts the column from each change, by the row's [selection](excluding-a-column-loses-events.md), and from each definition.

**Cost.** Until the start, events lack the column.

**Tests.** `EditedExclusionsIT` and `EditedExclusionsTest`. They include one column leaving and another returning in the same stop.
