# A new partition opened a table that was just moved to its schema

**Found by** an outside tester of the fixes.

**Seen.** One transaction moved a table to a schema that Tidemark's role could not use, and made a partition there. The trigger granted the schema, and the moved table's later rows reached Kafka.
In two transactions, the schema stays closed.

**Cause.** `grants_to` asked `shut_out`, which exempts every table that this transaction has put in the schema, whether it was made or moved. [The earlier fix](new-partition-undid-a-schema-revoke.md) left this hole.

**Fix.** It exempts only a table that this transaction has made. The catalog rows of the system columns tell, as a move does not write them.

**Cost.** The new partition fails until someone grants the schema, as it does after two transactions.

**Test.** `PartitionGrantsIT.aTableThatTheSameTransactionHasMovedIntoASchemaKeepsItClosed`, and the one after it.
