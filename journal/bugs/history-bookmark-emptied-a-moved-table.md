# Rows read from a bookmark of history emptied a table that had moved

**Found by** `verify --target` on a mirror that keeps dropped partitions.

**Seen.** A detached partition got a truncate at each start, and no rows after it. The manual advises that very switch after a `MissingRecordsException`.

**Cause.** A bookmark of history keeps a table's former lanes. A subscription of rows took them for lanes that it had yet to empty.

**Fix.** A former lane is only forgotten once a lane of the latest placement has delivered a record.

**Test.** `HistoryTest.aBookmarkOfHistoryEmptiesNoMovedTableWhenRowsAreReadFromIt`.
