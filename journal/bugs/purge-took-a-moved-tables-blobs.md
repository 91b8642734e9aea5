# The purge of one table took the blobs of another that had moved

**Found by** an independent tester (a model).

**Seen.** A table had been attached to a root, and its former topic deleted. The purge of another table deleted all its blobs, also those of present rows.

**Cause.** Its former placement passed for an ended table with no records, and blobs go by name.

**Fix.** A name that only one table has had, and that lives on, goes by that table's own gate.

**Cost.** None.

**Test.** `PurgeOfRemainsIT.theBlobOfATableThatHasMovedFromADeletedTopicOutlastsThePurgeOfAnotherTable`.
