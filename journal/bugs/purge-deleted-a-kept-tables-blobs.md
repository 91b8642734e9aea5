# `purge` deleted the only copy of a kept table's blobs

**Found by** an independent tester (a model).

**Seen.** A dropped table with `on_drop = "keep"` lost its row of 34 MB to the purge of another table, even with `--keep`. The printed `resnapshot` named the dropped table too, and so failed.

**Cause.** All blobs share a partition, of which Kafka deletes only the beginning. `purge` counted on a read to store the others again. It also took an ended table's blobs before it had asked about that table.

**Fix.** Other tables' pieces are appended again before the cut. An ended table's blobs go only once its records have gone, and the remedy names only tables that exist.

**Cost.** A purge writes those blobs once more, and their retention starts anew. In return, their tables need no `resnapshot`.

**Test.** `PurgeAfterMigrationsIT.aKeptTablesBlobOutlastsThePurgeOfALaterOne`.

**It first missed a detached partition,** whose name lives on in another topic. Another tester lost such a blob. Any retired lane with records now keeps its name's blobs, unless that name is being purged. `PurgeOfRemainsIT.aDetachedPartitionsBlobOutlastsThePurgeOfAnotherTable` shows it.
