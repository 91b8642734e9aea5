# Changing `debezium_schemas` stranded the rows of a table that 0.4.0 began

**Found by** an outside tester of the operator's tools.

**Seen.** Every Kafka key changed and nothing was deleted, so a sink that goes by a key's bytes had 11 rows for the source's 5.

**Cause.** Such a table was exempt from [the comparison of key schemas](compacted-after-keys-changed.md), so that a new label of an enum would not empty it. That exempted the setting too.

**Fix.** A change of the setting counts for every keyed table.

**Cost.** A delete and a read for each row, as in any other table.

**Test.** `ChangedSettingsTest.aRenameBesideADropInTheStopForAnUpgradeMovesNoRowOfATableThatAnEarlierReleaseBegan`.
