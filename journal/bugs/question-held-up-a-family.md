# A detached partition that asked held up its table's other partitions

**Found by** an independent tester (a model). The runbook admitted it.

**Seen.** One migration added a column, detached a kept `debezium` partition and made the next. The detached one asked about its rows. The new one and the `DEFAULT` one were `pending` until the answer.

**Cause.** The answer may be to delete, and deletes look only once whose their keys are.

**Fix.** A leaf that only asks holds up no other. A lane records where it stopped. If it deletes after all, the merger freezes the catch-alls and the leaves that were started since, as it does for a debt, and the deletes spare their keys.
The simulator's operator now also answers `--delete-rows` for partitions, while their keys pass between leaves.

Sweeps of this change met three older faults:

| seen | fix |
|---|---|
| After the loss of one shard, a new leaf and an empty, truncated catch-all waited for each other. | A catch-all with no rows to delete holds up nobody. |
| A gap hid a rename from one lane of three. The others deleted their rows, and its own stayed. | The retire mark empties all lanes if one has seen that. |
| A shard that was being added lost its checkpoint before its first report. It began at the start of its journal, and halted as if Kafka had been restored, so `debezium` tables demanded `--emptied`. | Such a shard halts for its lost checkpoint. |

**Cost.** After `--delete-rows`, the leaves that began meanwhile are repaired once. A catch-all that is not kept leaves and joins again at the answer.

**Tests.** `FamilyBarrierTest`, `ReturnsTest.soAreThoseThatHaveStartedWhileALeafAskedIfItsRowsThenGo`, `RetirementsTest.aTruncateThatAGapHidesFromOneLaneTakesItsRowsToo`, `BlankShardTest.aNewShardWithNoCheckpointHasLostIt`.
