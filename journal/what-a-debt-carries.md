# What a debt must carry across a lost history

## The problem

Nine of the simulator's seeds from 0 to 99,999 failed at e31986b8, all with `debezium` tables. Two more bugs of `on_drop = "ignore"` were listed, and the oracles excused them.
A debt is made from a lane's last report. In eight of the nine seeds it took that report to say more than it does, or dropped a fact that it had.

| seeds | cause |
|---|---|
| 10122 | Records ran ahead of a report of no rows, and the first of them expired. The others' keys were deleted, and the table went live. |
| 27600, 71316 | The same with no key. The sum of the records that were left had a delete with no insert, so taking it back gave a `read`. In 71316 the report had counted both. |
| 90593 | `new-epoch --emptied` was followed by another lost history, which deleted keyless rows from the emptied sink. |
| 75875 | A table asked for `--emptied`, the operator obeyed, and a shard lost its checkpoints before the mark. The same deletes followed. |
| 57261, 82671 | A closed name was moving, so its lane got a debt, which cannot be closed. |
| 61916 | A debt reports no settings, so a move within the topic did not expect its rows to stay. |
| 12847 | Kafka lost records of a closed lane that a fresh copy had left with an empty digest. That passed for a lane whose deletes were lost, so **rows that were to stay were deleted.** |

## The rules

1. **A report vouches only for the records up to its seq.** If it counts no row, the debt needs every later record, and keyless rows are added up from there. `UNREPORTED` had accepted any expiry.
   A table with no row and no record in a topic that has expired therefore stops at a lost history, as one with rows always did.
2. **A keyless sink that is in doubt gets no delete.** It is in doubt from the moment that its table asks for `--emptied` until the lane has jumped. A lost history in that time asks again.
3. **Only `resnapshot --fresh` opens a closed name.** No move, lost history or lost record turns its rows into a debt.
4. **A debt knows its table.** `new-epoch` gives it the id that the table has now, and its reports carry that as `owed_relation`. So the coordinator tells a later rename from a drop as it does for any lane.
5. **Under `"ignore"`, a rename or a move to another topic deletes no row unasked,** whether or not the log showed it. The lane stops as it does at a change of columns, and a drop meanwhile leaves its rows.
   A namesake that joins the same topic does not end that wait.

The retire mark has one `Cause` in place of three flags, and `RetirePlan.of` chooses from that and the lane's facts. A mark of 0.7.0 gets its cause as it is read.

## What was turned down

| design | why |
|---|---|
| An emptied keyless lane counts afresh at once, so that its reports show no row | It moved `first_seq` at a mark that is no start, which `LaneTransitionsTest` forbids. Our draft also did it without `--emptied`, and seed 13370 then kept rows whose deletes were parked. |
| The table's id in the catalog's record | A lost catalog is the usual cause of a second lost history, and an id there also makes a route and lifts the family's barrier. |
| Keep a moved table's old rows until its new copy is live | That is the swap across placements again. |
| Stop also at a move within the topic | No rows may stay beside the new lanes, so a drop would take them all the same. [We later did stop there](left-rows-and-debts.md). |

## What remains

- After a restart of the source that no relay has followed, ids prove nothing. A table that was renamed in that halt counts as gone, and `new-epoch` lists it so before it acts.
- Rows that an operator has let go, by `resnapshot` or `new-epoch`, are in no topic if their table is dropped before it is live again.
- An operator may give `--emptied` unasked. If that mark is lost with its shard, nothing records it.

## What the next sweeps found

The oracles now excuse no rename across a lost history unless the source has restarted, and demand an operator's mark before the deletes of rule 5.

| seed | cause |
|---|---|
| 31386 | A plain table took the name of a renamed partition that had a debt, and the move passed for a drop. `MovePlanner` now asks the debt for its table too. |
| 7611 | A partition was truncated, detached and attached elsewhere. The label that the detach had noted passed for deletes that had begun, so the move did not wait. |
| 24241 | A renamed partition waited, and its namesake's move within the topic deleted its rows. |
| 85158 | The oracle's. After a truncate event, a fresh copy deletes the keys that the topic still shows, for sinks that skip or miss that event. The oracle allowed such deletes only after `--emptied`. It now allows one for each keyed row that a truncate took, and none for a keyless row. |
| 92501 | **Rows stayed in a sink.** A truncate event was parked and then given up, and the doubt that had called for it was forgotten. It now counts as a debt that was paid by parked records, and a parked lane's report keeps the doubt. |
| 57116 | **A table never healed** under `on_schema_change = "stop"`. One lane had paid its debt while the other had new rows, and each start compared the table with the debt's shape. That shape no longer counts. |
| 2306 | Our own needless stop. Rule 2 doubted keyed lanes too, whose deletes are harmless. |

Only the seeds with a `debezium` table were swept, over several commits, as the machine was overloaded. The whole range has not been run on the last of these fixes.
