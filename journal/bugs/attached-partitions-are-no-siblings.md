# A table that was attached later or renamed was no sibling (partly open)

**Found by** two outside testers of this release's fixes for consumers that go by key.

**Seen.** A sink that goes by key lost rows in three cases, each with one `debezium` topic for the partitions:
a partition had been made as a table and attached, or had been detached and renamed, or its root had been renamed. The rows went when it was dropped, or when they moved to another partition.

**Cause.** A placement has the names of the parents that the table had when it was first seen, and never learns of a change. Siblings were told by those names alone.

**Fix.** Where the names say nothing, the columns decide: in the key check, for a table with no root that is still there, and in the merger, for a move.
All `debezium` tables in a topic that a section spells out share their shards. That is how a late or renamed table gets into its siblings' topic.
In any other topic, a new partition joins a table that has its root now. The coordinator knows those from its list, and the trigger names one for the relay.
A table with no known first root does not restate if another partition has a later row with one of its keys, as it has then been replaced.

**Failed first.** Taking every table without parents for a sibling [harmed plain tables](key-check-hit-other-tables.md). It does so no longer, since only an attached partition restates.
At first only spelled-out topics were mended, and the test was moved to one, which hid a renamed root in all others. An archived table that had been attached later also restated its stale rows. A tester of the fix found both.
An attach in the journal was turned down: it would miss one inside a gap, and a table still could not move to other shards.

**Cost.** A spelled-out topic for many unrelated `debezium` tables is merged by as many shards as each has `partitions`. Dropping a plain table that has a partition's columns, topic and keys has that partition restate its rows.

**Still open.** The old partition is dropped while its successor is not attached yet. Nothing then tells the successor from a backup, whose stale rows must not be restated.
A fix needs a key check at the attach, which the log does not announce.

**Tests.** In `SharedKeysIT`: `aKeySurvivesTheDropOfAPartitionThatWasAttachedLater`, `…ThatWasRenamedAside`, `…WhoseRootWasRenamed` and `aRowSurvivesItsMoveBetweenTablesThatWereBothAttachedLater`.
Also `anArchivedTableThatWasAttachedLaterRestatesNothing`, `aNewPartitionJoinsItsSiblingsInASchemasTopicThoughTheirRootWasRenamed`, and `SiblingPlacementTest`.
`aKeySurvivesADropThatPrecedesTheAttachOfItsNewPartition` is marked as a known issue.
`aPlainTableAndAPartitionWithEqualKeysLeaveEachOtherAlone` demanded that a sink lose a partition's row when a table with its columns is dropped. It now demands the row, and no restating for a table with other columns.
