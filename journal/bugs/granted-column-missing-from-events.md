# Events lacked a new column, and were marked exact

**Found by** an outside tester of the fixes to DDL and exclusions.

**Seen.** The role had grants on single columns. One transaction added a column and granted it. Events went out without the column until the table was repaired, marked `exact` and with no gap.
A column that was granted later, or never, had the same hole.

**Cause.** [The earlier fix](ungranted-column-was-emitted.md) judged the grant at `ADD COLUMN`, when it cannot exist yet, and then let the table go on without the column.

**Fix.** Grants count as they stand at the commit. A deferred trigger logs them for each table that was announced with an ungranted column, and the relay goes by a transaction's last word.
If a column that no list excludes is still ungranted, the relay records it as withheld, passes on none of that transaction's rows of the table, and refuses the table. So there is a gap.

**Cost.** A grant that comes in a later transaction than its column costs a gap and a repair. So does making all constraints immediate between the two. DDL on a table with grants on single columns logs one more message.

**Test.** `GrantedColumnsIT`, `ColumnGrantsIT`.
