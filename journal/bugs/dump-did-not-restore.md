# A dump made by the manual's advice did not restore

**Found by** an outside check of field reports.

**Seen.** After `pg_dump --exclude-schema='tidemark_*'`, `pg_restore --single-transaction` failed and restored nothing.

**Cause.** Event triggers belong to no schema, so they were dumped without their functions. `pg_dump` has no option that leaves them out.

**Fix.** The manual now leaves out only Tidemark's tables, views and sequences. The triggers let DDL through quietly in a database that lacks those, and the set-up script makes them again.

**Cost.** None.

**Test.** `SourceHazardsIT.aDatabaseThatWasRestoredWithoutTidemarksTablesWorksAndCanBeSetUpAgain`.
