# Simulating drops, labels and keys

## The problem

Three oracles judged kept rows, in 720 lines that were mostly excuses. With [every topic a mirror](every-topic-mirrors.md) they had no subject.
The new promises needed judges: the labels, `"ignore"`, closed names, lost keys, truncate events and a restored Kafka.

## The design

| oracle | demands |
|---|---|
| `FamilyOracle` | At each `live` report a lane's sink has no other row, and in the end each topic equals the source. Only `"ignore"` leaves rows. |
| `LabelOracle` | `dropped` only if the lane held just the table's rows at a drop or detach, and always if it was live and the log was quiet since. Under `"ignore"`, no `dropped` or `incomplete` record, and no delete of such rows. |
| `KeyOracle` | No keyless record after a keyed one, and no truncate event unless it is allowed. |
| `Oracle` | A resend has the same label. A sink that has read what a restored Kafka lacks is emptied. |

A lane's state at the drop is in no report. So the oracle goes by the last `live` report, if the log has had only writes and heartbeats since.
We did not compare an `"ignore"` run with a default run of the same seed, as the two part ways at the first delete that is left out.

`debezium` tables now get every fault. Eight kinds had been left out for them, which hid [a restore of Kafka](bugs/lost-catalog-hid-a-restore-from-sinks.md).

## What they found

At first 371 of 3,000 partitioned runs failed. 277 of those were the stop at a rename, which `"ignore"` makes the default and the oracle had to learn.

| cause | how it showed | fix | test |
|---|---|---|---|
| A move was decided, and the table was dropped before its mark. | A live table's rows were labelled `recopy`, and deleted under `"ignore"`. | The drop that the lane has seen wins. | `RemovalsTest` |
| Our first fix for that | It left rows beside a copy in the same topic. | The mark says if the move is within the topic. | `ClosedNamesTest` |
| A new epoch's record has relation 0, which passed for a dropped table's. | A renamed root left all its rows in its old topic. | Other parents alone are no detach then. | `MovePlannerTest` |
| The debt of a rename had `"ignore"` switched off. | Its deletes said `incomplete`. | The debt says that it is of a recopy. | `ClosedNamesTest` |
| A move's mark came twice. | The second opened the name, and deleted nothing. | Only an excluded table's left rows may still go. | `ClosedNamesTest` |
| A forgiven debt with no gap had no last report. | The name moved back above its rows. | Left rows are reported too. | `ClosedNamesTest` |
| A move back went by the latest last report, even one with no seq, and not by lanes that were yet to be forgotten. | The same | It takes the highest seq, and those lanes. | seeds only |
| A closed lane's rows counted as written. | Its sibling lane deleted nothing, again and again. | They do not count. | seeds only |
| A keyless table under `"ignore"` was refused in mid-move. | A gap from 0 | It gets its lanes first. | seeds only |
| A `new-epoch` that was run again forgot that the source had run on. | A rename passed for a drop. | The journal vouches for it. | seeds only |
| **A watch outlasted its table's name,** after a drop that the triggers had missed. This is older than 0.8.0. | Lost events with no gap | Another table's arrival ends the watch. | `MovingNamesTest` |

## What remains, under `"ignore"`

- A partition that goes after a move within its topic was decided has its rows deleted.
