# A new right cost a dropped table its last rows

**Found by** an independent tester (a model).

**Seen.** While no node ran, Tidemark's role was granted `pg_read_all_stats`, or was replaced by another, and a kept partition was filled and dropped. Those rows reached no topic.

**Cause.** The relay keeps a hash of the role's memberships. It took any change for a possible loss, and a table that is gone cannot be asked about.

**Fix.** It looks whether the old hash is that of the role's older memberships alone, or of those of a former role of Tidemark's. Then no right has gone.

**Cost.** A dropped table's changes pass by the former role's rights, though the new role may have had fewer.

**Still open.** A right that has gone, even one that opens no table, still refuses those changes. So does a former role that is dropped before a node has run under the new one.

**Test.** `ChangingRolesIT.aNewRightOrRoleCostsADroppedTableNoChange`.
