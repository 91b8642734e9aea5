# `seq` could fall below a jump that no report named

**Found by** the developer of [the fix for a table's own topic](jump-below-an-unreported-jump.md).

**Seen** in scripted tests. `seq` jumped under a fast clock, and the next jump, under a right one, landed below it. That took a shared topic and the
loss of the checkpoints before a report, or the loss of both checkpoints and `progress`.

**Cause.** A salvage read only the last record of each partition, which in a shared topic speaks for one table. With no report it knew no table, and read nothing.

**Fix.** It reads a shared partition back until it has each table's last record, or meets one that the report counts. With no report it takes the tables from the catalog.
The highest `seq` that it finds is saved with the shard's state, and every later jump of the shard clears it, also that of a table which starts much later.

**Turned down.** Looking a table's record up when it starts. In a shared topic, each new table would have the whole partition read.

**Cost.** If checkpoints and `progress` are both lost, a shard with a shared topic may read its whole partition before it goes on.

**Tests.** `SalvageTest`, and `ShardLogIT.inASharedTopicEachTablesLastRecordIsFoundWithNoReportToNameIt`.
