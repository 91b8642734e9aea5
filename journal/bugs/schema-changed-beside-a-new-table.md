# A schema was renamed or closed beside a new table

**Found by** an independent tester (a model).

**Seen.** A `REVOKE USAGE` committed while another transaction had made a table in that schema. Its later rows reached `early`. With a rename instead, they were events of a name that never existed. A test then showed that the table did not arrive at all if the old name was excluded.

**Cause.** Neither command locks the schema's tables, and neither transaction sees the other's rows in the catalog.

**Fix.** Both look at the schema again at their commits, in turn, and the later one announces what has changed. See schemas.sql.

**Cost.** Each transaction that makes or renames a table now has a deferred trigger, so it cannot go on to truncate the table that holds it in Tidemark's schema.
At first it could not alter that either, which `ColumnGrantsIT` caught. Such a command now has the trigger fire first.

**Still open.** A transaction that is prepared, or makes its constraints immediate, looks too early. If the other commits after that look and before it, the change is missed as before. Rows that the making transaction itself writes keep the old name.

**Test.** `ArrivalsIT.aNewTablesSchemaCountsAsItStandsAfterBothCommits`, and `aNewTablesSchemaCountsAsItStandsThoughItsTransactionHasMadeItsConstraintsImmediate` for what is open.
