# Rows that stay, and rows that are owed

## The problem

We ran only the simulator's runs with partitions, and traced each failure. Two cases under `on_drop = "ignore"` were also [left open](what-a-debt-carries.md#what-remains).

| seed | cause |
|---|---|
| 7731 | **A needless stop.** `new-epoch` noted a debt in the tombstone, and failed. Its second run found the table gone and made no debt. The note then passed for rows that stay, and closed the name of a table that never had a row. |
| 26591 | **Rows that were to stay were deleted.** The reverse: a closed name had no report yet, and a second lost history took the note of its rows for that of a debt. |
| 26591, 31076 | **A namesake went live beside a dropped table's rows.** A lost history gives such rows no lane, and a move within the topic looked for them only in the lanes. |
| 2051 | The oracle's. The deletes that open a closed name carry the next table's capture, so it blamed a table that no DDL had met. |
| 16271 | The oracle's. It held a rename against the name for good, and so against a later table whose own `TRUNCATE` called for the deletes. |
| 33411 | Our own first fix of 7731, under which no note of a debt closed a name. A debt that is forgiven before its first report has no other trace. |
| 20496 | **Rows stayed, and the name was open.** A lane had begun to delete a debt, so it counted no rows. Its table was dropped, and a second lost history forgave the debt. |
| 19366 | The same, after a move away and back. A forgiven debt had closed the lane, which had never been started, so a lost history gave it no last report. |

## The rules

1. **A tombstone says whether its rows stay or are owed.** One field had served both. Rows that stay never become a debt for want of a report. A debt that no lane has any more closes the name only if the tombstone leaves rows.
   If Kafka may have lost records, a report is no proof, and they do become one. A note of an earlier release counts as rows that stay, as it did.
2. **A lane with no debt leaves whatever it counts or owes.** It ends as `retired`, with a last report. Its state had gone by the list that `new-epoch` showed, which a namesake can overtake.
3. **A move takes over all rows that stay in its topic,** whether a lane or only the tombstone counts them.
4. **Under `"ignore"`, every move waits for an operator,** also one within the topic. That removed a special case from `RetirePlan`, and an excuse from the oracle.

## What was swept

These are the runs with partitions among seeds 0 to 99,999. The machine was overloaded, so no commit had the whole range.

| code | runs | failures |
|---|---|---|
| Before these fixes | all, below 55,000 | 2051, 7731, 16271, 26591, 31076 |
| The first fixes | all under `"ignore"` | 19366, 20496, 33411 |
| All fixes | `debezium` under `"delete"`, below 50,000 | none |
| All fixes | under `"ignore"`, from 15,000 to 65,000 | 49791 |

Seed 49791 is the simulator's. It stores a lane's last report only once the commit has been answered, and that answer was lost. Kafka has the report in the same transaction.
The seed passes if the simulator stores it with the commit.

## What a drop can still take under `"ignore"`

| case | what the operator is told first |
|---|---|
| A drop after `resnapshot`, before the table is live | The command says so for each such table, before it writes its mark. The error of a rename or a move says so too. To keep those rows would need the swap across placements again. |
| A drop of a partition that waits to move within its topic | It takes nothing. The table stays failed until `resnapshot` deletes the rows, which its error says. We did not let the drop end that wait: the new lanes exist by then, and would not know that the name is closed. |
| A rename in a halt, after a restart of the source | It takes nothing, as the mistake is on the side of keeping. The old name gets no debt (`DebtsTest.afterARestoreAnIdUnderAnotherNameProvesNoRename`), and `new-epoch` lists it among those left as they are. The new name is copied, or stops if both share a root's topic. Trusting the id would delete a dropped table's only rows wherever a restore has given that id to another. |

Rule 4 costs a stop where a default partition with rows joins its topic again, after a sibling has gone with no word in the log.

## Two regressions that the tests on real processes found

Both need a second lost history that takes the catalog, and the simulator's seeds showed neither.

| seen | cause | fix |
|---|---|---|
| A live table's name was closed (`NewEpochIT`). | A rebuilt catalog took the rows of every last report for rows that stay. | They are owed unless the lane was retired. |
| **A left-out partition could start under another name, above its own rows** (`LeftRowsIT`, only if its old name retired first). | A closed lane now gets a last report too. That names no relation, and hid the one that does. | `LeftRows` passes over such a report. |
