# Rows come out of a table that is moved out of a revoked schema (open)

**Found by** an outside tester of the fixes.

**Seen.** One transaction revoked `USAGE` on a schema, wrote a row to a table there, and moved the table to another closed schema. The row reached Kafka.

**Cause.** Grants are judged at the commit, and a table that the transaction has moved is not judged by its schema, as the changes that it had under its former name are owed. By then nothing says which schema it left.

**Considered.** Judging moved tables too would lose the last events of one that is archived in a closed schema. Judging at the `REVOKE` was [tried for dropped tables](revoked-and-dropped-table-was-emitted.md), and undone. Nothing was built for this case.

**Test.** `ColumnGrantsIT.aTableThatIsMovedOutOfARevokedSchemaHasNoEventAfterTheRevoke`, marked as a known issue.
