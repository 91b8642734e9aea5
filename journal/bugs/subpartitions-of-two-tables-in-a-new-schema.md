# A new schema with sub-partitions of two tables stayed closed

**Found by** an outside tester of the fixes.

**Seen.** Under default privileges, a new schema got a partitioned partition of each of two captured tables, and then their leaves. Both leaves failed, and their rows had no events.

**Cause.** Since [an earlier fix](empty-partitioned-tables-and-closed-schemas.md), `grants_to` counted every empty partitioned table of another tree. So each kept the schema closed for the other.

**Fix.** It also passes over one with no leaf that the patterns select and that has a precedent. That table's own first leaf would have been granted, with its schema.

**Cost.** A revoked schema that holds nothing readable but such empty tables is granted again, as it is with only one of them. One that the patterns leave out still keeps its schema closed, even if they select its later leaves.

**Test.** `PartitionGrantsIT.anEmptyPartOfAnotherCapturedTableDoesNotKeepASchemaClosed`, and the one after it.
