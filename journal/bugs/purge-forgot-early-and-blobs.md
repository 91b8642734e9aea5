# `purge` left a dropped table's values in `early` and among the blobs

**Found by** an independent tester (a model).

**Seen.** A section was widened to cover a dropped table. `purge` said to delete its topic. After that it said that no record holds an excluded column, while `early` and `_blobs` still did.

**Cause.** [An earlier fix](purge-overlooked-an-ended-table.md) went by the records left in the table's own topic, for all three places.

**Fix.** Each place answers for itself. If an ended table ever had a listed column, `early` is cut after its last record that has one, and its blobs go once its topic has no records.

**Cost.** For such a table, `purge` reads its shards' `early` once more. But `schemas` is now read only if an ended table has a list, or a withheld column has been dropped.

**Test.** `PurgeOfRemainsIT.aDroppedTablesEarlyRecordsAndBlobsGoOnceItsTopicHas`.
