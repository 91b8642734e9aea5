# A kept table lost its index, its grants and its row security

**Found by** an independent tester (a model), in the fix that [leaves views with their name](mirror-counted-a-kept-partition-twice.md). No release had it.

**Seen.** A table with a policy or a `CHECK` was kept as a bare copy, and the original was dropped. The copy had the default privileges, so a role read rows that the policy had hidden.

**Cause.** Any ordinary row of `pg_depend` passed for a view, but a table's own policies and constraints have those too. And a copy took over nothing that closed the original.

**Fix.** An object that also goes with the table is no dependent. A copy gets just the original's `SELECT` grants, and its row security.

**Cost.** None.

**Test.** `MirrorKeptTablesIT.aTableWithAPolicyAndACheckIsKeptWithThemAndItsIndex` and `rowsThatAreCopiedOutOfATableAreOpenToNoMoreRolesThanItWas`.
