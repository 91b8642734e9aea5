# A grant on `ctid` hid a swap of names during an upgrade

**Found by** an outside tester of the fixes.

**Seen.** In the stop for the upgrade from 0.4.0, one transaction gave an excluded column a captured one's name, added another under its own, and granted `ctid`. The excluded values were emitted.

**Cause.** [The fix for that swap](column-renamed-during-an-upgrade.md) took a column for untouched if its catalog row had the same writer as that of any system column. A grant writes such a row too.

**Fix.** `ColumnLookup` compares with the row of `pg_depend` that ties the table to its row type, which is written when the table is made.

**Turned down.** Comparing with all system columns. One grant can name them all, and a grant on `ctid` alone would make every column of a young table look altered.

**Cost.** None known.

**Test.** `ColumnLookupIT.aGrantOnSystemColumnsHidesNoChange`.
