# Outside checks of 0.8.0 and of its first fixes

Six independent testers (models) worked on real processes. Three had 0.8.0 for about an hour each, and three had the first fixes for about 40 minutes each. The machine's load was between 50 and 320 on 32 cores, so lag was not judged.

## New bugs in 0.8.0

| part | found | fixed since | open |
|---|---|---|---|
| The record against the promises, with restores and new epochs | 5 | 4 | An events topic that is deleted while no table has its name |
| Limits and power losses | 7 | 5 | Two with a table that was made in the lost seconds |
| Clients, sinks and commands | 7 | 4 | [Three of `debezium` events topics](bugs/events-topics-mislead-keyed-sinks.md) |

## Bugs that the fixes brought

Each repeated, and 0.8.0 did not have it. Each has been mended, and no tester has tried those repairs.

| fix | what it broke |
|---|---|
| Aborting forgotten transactions | It aborted another program's live transaction in a foreign topic. |
| Keeping parked records through a new epoch | `new-epoch` failed for good at a denied topic. |
| A gap record as soon as events stop | A remade table that was granted before its first row got a false one. |
| Working copies by locks and counts | A copy made `WITH NO DATA` got out, honest tables were held back, and released copies were held again at the upgrade. |
| Making up for a purge of 0.8.0 | It took all later events too. |
| Keeping a name's views in the mirror | A policy or a `CHECK` passed for a view, and the table lost its indexes and grants. |

They also found two older bugs: a copy that is built under an excluded name got out, and a rebuilt partition overwrote kept values.

The testers read every change to an existing test up to then. They found `FamilyOracle` looser than the fix needed, and it has been tightened. `WorkingCopiesIT` no longer expects a rename to release a copy, which was the bug.
Later changes to tests have had no such reading. Among them, `Oracle.healed` [accepts a lost record that is back unchanged](power-losses.md), and `ShortcutsTest` plants two shortcuts in lines that were reworded.

## What the fixes cost in speed

0.8.0 (fc9b421c) and 9b2726a9 ran in turns, three times each, on 32 cores that did nothing else. The commands were `tidemark bench drain changes=6000000`, the same with `format=arrow`, and `tidemark bench copy`. All output was exact.

| thousands a second | 0.8.0 | with the fixes |
|---|---|---|
| Changes drained, `json` | 369, 584, 565 | 585, 598, 573 |
| Changes drained, `arrow` | 490, 495, 476 | 525, 468, 489 |
| Rows copied | 969, 1,012, 1,017 | 1,026, 893, 947 |

Copying each image out of its journal batch shows no cost in a drain. The copy's median is 6% lower, in runs of five seconds whose ranges overlap. A repair, a huge transaction and the main trial were not timed.

## Not landed

[memory-search.patch](memory-search.patch) is a seeded search for workloads that exhaust a node's heap. Its one run was cut off, with no verdict.
