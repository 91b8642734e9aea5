# A new table's `TRUNCATE` took its predecessor's rows out of an archive

**Found by** an independent tester (a model), on real processes with no fault.

**Seen.** A table was renamed, and a new one took its name and was truncated before its start. The old rows went with the source's own `truncate`, so consumers of history cleared them and archived nothing.

**Cause.** A lane passed a truncate on whenever its rows were due to go, even if they were another table's.

**Fix.** It does so only for its own table's rows, or if it has none. Otherwise the truncate goes to `early`, and the start takes the old rows back with their label.

**Cost.** None.

**Test.** `RemovalsTest.aNamesakesTruncateIsEarlyAndLeavesTheLastTablesRowsToItsStart`.
