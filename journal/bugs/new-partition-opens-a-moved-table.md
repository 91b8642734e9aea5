# A new partition opens a table that was just moved to its schema (open)

**Found by** an outside tester of the fixes.

**Seen.** One transaction moved a table to a schema that Tidemark's role could not use, and made a partition there. The trigger granted the schema, and the moved table's later rows reached Kafka.
In two transactions, the schema stays closed.

**Cause.** `grants_to` asks `shut_out`, which exempts every table that this transaction has put in the schema, whether it was made or moved. [The earlier fix](new-partition-undid-a-schema-revoke.md) left this hole.

**Tried.** Nothing yet. A fix must tell a moved table from a new one.

**Test.** `PartitionGrantsIT.soDoesATableThatTheSameTransactionHasMovedThere`, which is marked.
