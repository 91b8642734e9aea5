# Empty partitioned tables are misjudged when a schema is granted (open)

**Found by** an outside tester of the fixes.

**Seen.** A new partition opened a revoked schema that had an unrelated partitioned table with no partition yet, whose later rows were emitted. And a leaf failed because its parent had an empty sibling.

**Cause.** `grants_to` passes over every partitioned table that has no child off the new leaf's path, whether or not it is of the leaf's tree.

**Not tried.** Passing over only the tables of that tree which have no other leaf below them.

**Test.** `PartitionGrantsIT.anUnrelatedTableWithNoPartitionYetDoes` and `norDoesThatParentsEmptySibling`, both expected to fail.
