# Every topic mirrors the source

## The problem

0.7.0 lists 37 bugs that lose events, give wrong rows or leak. Fifteen have one cause. Under `on_drop = "keep"` a topic's
records add up to rows that the source no longer has, so Tidemark must guess whether each drop is retention or a reorganisation.
The log does not say. Three rounds of patches added swaps, heirs, returns, verdicts and questions, and each bred new cases.

| simulated runs of partitioned tables, on 0.7.0 | runs | failures |
|---|---|---|
| `"delete"` forced | 17,203 | 0 |
| `"keep"` forced | 3,539 | 3 |

## The options

| design | why not |
|---|---|
| Finish `"keep"` | It needs a swap across placements and deletes replayed from `early`, and a truncated successor has no fix. |
| Refuse `"keep"` only with `debezium` or `{root}` | That refuses the warehouse's own config, and the swap stays. |
| One set of lanes for a whole partitioned table | Over 2,000 lines, every consumer changes, and kept rows stay. |
| Never delete an ended lane's rows | A stock sink cannot read an end record, so it keeps deleted rows after a table swap. |
| **Always take the rows back, and say why** | Chosen. The sink decides what a drop means, as only its owner knows. |

The code that lost is that of 0.7.0, at 9e0c30da. [kept-rows.md](kept-rows.md) has its design.

## Invariants

1. **A topic's records add up to the source's present rows.** A drop, a detach, a rename or a move takes the rows back.
   Rows stay in only four cases: the table is excluded, it is under `"ignore"`, the config gives its topic up, or an earlier release kept them.
2. **A record that empties a lane says why,** in `origin`, unless it is the source's own `TRUNCATE`.
   The label follows from the mark and the lane's saved state, so a resend after a takeover has the same bytes. No label decides what is emitted, other than under `"ignore"`.

   | `origin` | meaning |
   |---|---|
   | `dropped` | The table was dropped or detached while live. These were its rows. |
   | `incomplete` | It went while not live, or in a gap. The rows may be partial or stale. |
   | `recopy` | It is copied again, here or under another name or topic. |

3. **`on_drop = "ignore"` has no state.** It is for keyed `debezium` tables only. Its stream is the default one, less the `dropped` and `incomplete` deletes.
   It makes `on_schema_change` default to `"stop"`.
4. **A name that has left rows in a `debezium` topic is closed.** The next table of that name fails until `resnapshot --fresh` has deleted them.
   Only counted rows close a name. A precaution does not, or ordinary tables would stop.
5. **A `debezium` topic that has had keys never gets a keyless record, or newly qualified keys.** A table that loses its key fails before any delete.
   It heals when a key returns or it gets a new `topic`. The fact is recorded with the topic's claim in the catalog.
6. **No `debezium` table gets a truncate event unless `truncate_events` is set.** It stops for `--emptied` instead.
7. **If Kafka may have lost output unseen, the pipeline or the table stops.** An expired log does not vouch for Kafka.
8. **An upgrade emits nothing.** Rows that an earlier release kept stay, also when its retire mark is still in the unread log.
   Every release's stored data opens. A pipeline in the middle of a swap or a question is refused, with the step to finish first.
9. **Nothing remembers departed rows.** A fix that needs such memory is the old design returning. The answer is a stop.

## How the lane does it

The lane has two new saved facts, in place of notes, verdicts, debuts and cut-offs.

- `left` says that its rows stayed when their table ceased to be captured. It travels in the last report and the tombstone, also across a new epoch, where the rows can no longer be counted.
- `removal` is the label of a retraction under way. A gap can interrupt those deletes, and the next mark must go on with the same label.

| question | answer | why |
|---|---|---|
| Who knows a drop from a rename? | The retire mark. The lane adds only whether it was live at the drop. | A gap can hide either from the lane. A detach that an attach follows is a move, which only the coordinator's list shows. |
| A table is truncated, and dropped before a `debezium` lane has deleted its rows. | `incomplete` | With `recopy`, `"ignore"` would delete the rows that were written after the truncate. |
| A namesake starts before the retire mark. | The old rows are emptied with their label, and not repaired. | A repair's deletes would look like corrections, and a marking sink would not archive them. A swap by renames is still repaired. |
| A namesake after a gap, which hides whether it was a swap | `incomplete`, and a new copy | The mirror is right either way, and history loses nothing. It costs a swap its cheap repair. |
| The same table is included again. | It is repaired if the lane still counts its rows, and otherwise the name is closed. | 0.7.0 remembered uncounted rows for this. |
| Rows that 0.7.0 kept below a namesake's | `ownSeq` stays as stored, and is never raised again. No fresh copy reaches below it. | An upgrade must take no kept row. |

## The start as a plan

`StartPlan.of` chooses from a lane's facts whether a start stops, empties, repairs or copies, and `LaneStarter` only carries that out.
Seeds 0 to 1,499 gave the same counts of every kind of record and event before and after. Whole traces were not compared.
The stop for a schema change and the jump to a base are still decided in `LaneStarter`, before the plan. The package is not split, and `hasTruncate()` still stands for two questions.
