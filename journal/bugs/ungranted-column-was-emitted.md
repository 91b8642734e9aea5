# A new column with no grant was emitted

**Found by** an outside tester who followed the manual.

**Seen.** The role had grants on single columns. A column was added, its values reached the topic, and the table stayed `live`.

**Cause.** Grants were looked at only when a table was started or read.

**Fix.** The trigger says whether the role may read a column. If it may not read a new one, the relay withholds it by [the record of withheld columns](../withheld-columns.md).
At first the table then went on without the column, [which was wrong too](granted-column-missing-from-events.md).

**Test.** `ManagedPostgresIT`.
