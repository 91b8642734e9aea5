# Empty partitioned tables were misjudged when a schema was granted

**Found by** an outside tester of the fixes.

**Seen.** A new partition opened a revoked schema that had an unrelated partitioned table with no partition yet, whose later rows were emitted. And a leaf failed because its parent had an empty sibling.

**Cause.** `grants_to` passed over every partitioned table that had no child off the new leaf's path, whether or not it was of the leaf's tree.

**Fix.** It passes over only the tables of that tree which have no other leaf below them.

**Cost.** A schema with another empty partitioned table that the role has a grant on stays closed, so the new partition fails until someone grants it. That [went too far](subpartitions-of-two-tables-in-a-new-schema.md) for parts of other captured tables.

**Test.** `PartitionGrantsIT.anUnrelatedTableWithNoPartitionYetDoes` and `anEmptySiblingOfAPartitionsParentDoesNotKeepItsSchemaClosed`.
