# A new column with no grant was emitted

**Found by** an outside tester who followed the manual.

**Seen.** The role had grants on single columns. A column was added, its values reached the topic, and the table stayed `live`.

**Cause.** Grants were looked at only when a table was started or read.

**Fix.** The trigger says whether the role may read a column. If it may not read a new one, the relay withholds it by [the record of withheld columns](../withheld-columns.md). The table's fingerprint then has the coordinator
look, and the table fails or is repaired. Refusing the table at the DDL was turned down: a grant in the same transaction would have cost a gap.

**Cost.** A column that is added and granted in one transaction costs a repair.

**Test.** `ManagedPostgresIT`.
