# After a key is reordered, no order suits all of a table's partitions

**Found by** an outside tester of the latest fixes. **Still open.**

**Seen.** A partitioned `debezium` table with `partitions = 4` had its key reordered. The partition with rows failed. An empty one took the new order, and got rows. When the key was put back, that one failed and asked for the new order.
`resnapshot --fresh` ended it, but a sink that read the topic afterwards kept 320 of 500 rows.

**Cause.** `KeyOrder` judges each lane alone, and one with no rows has no objection. This is a regression from eef5e7a2.

**No fix was tried,** as it was found too late to test a change to the merge. The commit stays: [the bug that it fixed](changed-key-moved-rows-to-other-lanes.md) was a silent loss, and this one fails a table with an error.

**Test.** `KeyOrderTest.aPartitionThatWasEmptyCanGoBackWithItsSiblings`, marked as a known issue.
