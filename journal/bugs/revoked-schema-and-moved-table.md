# Rows came out of a table that was moved out of a revoked schema

**Found by** an outside tester of the fixes.

**Seen.** One transaction revoked `USAGE` on a schema, wrote a row to a table there, and moved the table to another closed schema. The row reached Kafka.

**Cause.** Grants are judged at the commit, and a table that the transaction has moved is not judged by its schema, as the changes that it had under its former name are owed. By then nothing says which schema it left.

**Fix.** The command that moves a table still sees the schema that it leaves. If both are closed, the transaction's changes of that table are refused, as [for a dropped one](revoked-and-dropped-table-was-emitted.md).

**Cost.** One more look at each altered table: 2 to 4 ms for 800 partitions. The changes are refused even if the new schema is granted later in that transaction.

**Turned down.** Judging moved tables too would lose the last events of one that is archived in a closed schema.

**Test.** `ColumnGrantsIT.aTableThatIsMovedOutOfARevokedSchemaHasNoEventAfterTheRevoke`. `aTableThatIsMovedToAClosedSchemaInOtherWaysKeepsTheEventsBeforeThat` has what the fix must keep.
