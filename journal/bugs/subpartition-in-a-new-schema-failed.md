# A partition failed if its own parent was in the same new schema

**Found by** an outside tester of the fixes. It came with [an earlier fix](new-partition-undid-a-schema-revoke.md).

**Seen.** Default privileges gave Tidemark's role `SELECT`. A job made a schema, a partitioned partition in it, and a leaf, in three transactions. The leaf was `failed`.

**Cause.** `grants_to` took the leaf's parent for another table that the use of the schema would open.

**Fix.** A partitioned table counts only if it has a partition that does not lead to the new one.
Leaving out every ancestor would have opened a revoked schema that holds only the parent of other partitions.

**Cost.** It [misjudged other empty partitioned tables](empty-partitioned-tables-and-closed-schemas.md), which was fixed later.

**Test.** `PartitionGrantsIT.aPartitionsOwnEmptyParentDoesNotKeepItsSchemaClosed`, and the one after it.
