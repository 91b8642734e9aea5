# Healed faults that still need an operator

The fault model calls each of these healed. In each, a second history leaves Tidemark the same bytes, and going on would be wrong in that one. So it stops and asks. These are arguments, and no fix was tried.

| the fault | the other history | the marked test |
|---|---|---|
| The slot is dropped, and the source restarts | A backup with no slot is restored, and written to past the journal's end. Its positions stand for other transactions. | `RestoreDetectorTest.aDroppedSlotAndAPlainRestartNeedNoOperator` |
| The slot is dropped, Kafka restarts, and the relay's node dies | [Kafka is restored](bugs/dropped-slot-hid-a-restore-of-kafka.md). Only output that waits for the source would tell. | The same |
| A failover undoes a kept table's whole life | The same, but its topic is the only copy of rows that its owner wants. No byte says which. | `RestoreDetectorTest.norDoesAFailoverThatUndoesAForgottenKeptTable` |
| A kept `debezium` table is dropped in a gap, and another takes its name | It is renamed and then dropped, so its rows must go. | `KeptRowsTest.thatNamesakeNeedsNoOperator` |
| A table appears in a gap, and the config excludes columns | It had an excluded column, which was renamed in the gap. | `NewTablesTest.aTableFromAGapThatNeverHadAnExcludedColumnNeedsNoOperator` |
| Under `copy.always_replicate = false`, both brokers of a chunk are gone for good | An earlier owner has sent the chunk's records, and Kafka has lost them too. Another read would give their `seq`s to other rows. | None since 0.9.0, in which [that setting has no effect](staging-on-quick-brokers.md). |
| A merger dies in a write, Kafka elects a leader, and the partition expires | [The new leader has lost records](torn-commits.md#why-an-election-and-an-expiry-can-still-fail-a-table). | `RefilledHoleTest.deletedAbortedRecordsAreNoHoleAfterAnElectionThatNoOwnerHasSeen` |

A kept partition that is detached while it is not live asks too. Writes after the detach may have replaced the rows that its root's topic lacks, so those exist nowhere.

While a chunk's two brokers are only away, its shard waits, as the chunk's place in the output is fixed. That costs only time, and the default no longer stages chunks in that way.

## Three waits for a torn report

A review asked whether the client, `verify` and a repair's planner could share their wait for [the next report](torn-commits.md#the-design). They stay apart.
The client is a library that uses none of the program's code. `verify` blocks, in one call that it also uses for other waits. The planner runs on a merger's thread and may not block.
