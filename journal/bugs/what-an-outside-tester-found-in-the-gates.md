# What an outside tester found in the gates

**Fixed.** A secret value was put into excluded columns on real processes, and looked for in every topic. The simulator has no partitions with secrets, no roles and no `purge`, and most of these lie there.

| seen | cause | fix | test |
|---|---|---|---|
| A captured partitioned table is renamed or moved to a name with a section. Its next rows have the column. | The triggers announced a partition when it was attached, but not when its parent got another name. | They announce all below a renamed parent or schema. | `MovingExclusionsIT.partitionsAnswerAtOnce…` |
| A captured table is attached in a gap. 17 rows reached the journal with the column. | A gap shut only gates that denied something, and rows do not name their parent. | It also shuts those with a name that any section lists. Shutting all would lengthen every table's gap. | `LogGatesTest.aTableThatMayHaveBecomeAPartition…` |
| A copy that waits is swapped in or attached, and the section lets in a column that its original denies unlisted. | That was tested only for a table that was born under the section. | It is tested when the table comes under it. | `NewTablesTest.thatSectionDoesNotLetIn…` |
| The first exclusion is of a partitioned table. Only one partition is owed a `purge`. | The exemption for a new partition, whose siblings deny the column, held for old ones too. | It holds only at an arrival. | `LogGatesTest.eachPartitionThatGetsItsFirstGate…` |
| A membership goes while no node runs. All later rows are emitted. | The coordinator released the table before the relay looked, and an unpublished table counts as lacking no grant. | The relay's look ignores the publication. | `ColumnGrantsIT.aLostRightCountsThough…` |
| After `DROP OWNED BY` a group, rows pass until the coordinator notices. | It revokes under another tag. So does a schema's change of owner. | Both count as `REVOKE`. The first has a trigger of its own, as a change to the guarded ones would cost a gap at the upgrade. A hash of who has grants would miss one that is followed by a `GRANT`. | `ColumnGrantsIT.aCommandThatRevokes…` |
| Kafka alone is lost while a renamed column is unlisted. The new epoch emits it. | Only the catalog knew. The source keeps no gates. | `new-epoch` prints the columns before it asks for `--yes`, so `"restart"` now leaves that case to the operator. | `KafkaGoesBackIT.theyDoEvenIf…` |
| A restricted table is replaced in a gap, or left out while it is stopped. Every new table waits from then on. | Its gate stayed shut, as its route lasts with its name and no edit reaches a dropped table. | Such a gate is emptied once the relay has passed the drop. A table that is left out does not count as stopped. | `TableReconcilerTest.aTableThatWasReplacedInAGap…`, `NewTablesTest.onceThatTableIsLeftOut…` |
| `allow` does nothing for a waiting table once the last exclusion has gone. | It looked only in a pipeline with exclusions. | It looks at any gate. | `MovingExclusionsIT.aTableThatWaitsCanBeAllowed…` |

The third, fourth and last two were found by reading, and the others by running.

**A wrong guess.** A rolling restart after a rename seemed bound to cost a gap, as an old config does not fit the edited gate. It needs the coordinator to go from a new config to an old one, and the run lost no event.
