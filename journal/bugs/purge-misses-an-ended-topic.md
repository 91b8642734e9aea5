# `purge` missed a topic that ended before the column was renamed

**Found by** an outside tester of the latest fixes.

**Seen.** A table was renamed and a partition dropped. Later `pan` became `card_no`, and was excluded. `purge --yes` succeeded, and both ended topics kept all 100 values.

**Cause.** `ExcludedColumnCheck` sought the names that are listed or withheld. An old name was otherwise found where a lane's schemas lose it, and an ended lane's never do.

**Fix.** `FormerColumns` follows the excluded names back through the schemas of the table's later names and of its other partitions. If a column of the ended lane may be among them,
`purge` deletes all else, names the partition and offset, and exits 1. It succeeds once those records are gone. If another table has taken the name, the cut reaches to that one's latest copy.
A rename and an exclusion in one stop look like a drop, so the coordinator now records every column that it first sees when it is withheld, and not only one with others behind it. A lane with no such record has shown a real drop.

**Turned down.** Deleting those records, as they may be the kept rows of a dropped partition. Taking all tables that one section matches for relatives, as every dropped table under a wide pattern would be suspected.

**Cost.** A plain `DROP COLUMN` can make `purge` exit 1 for an ended topic: if no present lane had the ended one's columns in its order, or if the exclusion came after the capture or is older than 0.5.0.

**Still open.** Two cases leave the schemas of a table that has always excluded the column. Both were seen only in unit tests, and no fix was built.
- Another column takes the old name in the same stop, and no partition from before it is left.
- The dropped partition was attached after its capture began, so the catalog knows no relative. Nor does it if the parent was renamed and has only newer partitions left, as an outside tester of the fix showed. That would take the parent's relation in each placement, which was not tried.

A fix needs each lane's last record to say what it withheld, which is a change of format.

**Test.** `FormerColumnsTest`, whose two marked cases show what is open. `PurgeAfterMigrationsIT.theValuesAreFoundInATopicThatEndedBeforeTheColumnWasRenamed` and `aDroppedPartitionKeepsItsRowsUntilTheOperatorDeletesThem`.
