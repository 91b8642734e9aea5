# A failover can undo a kept table

**Replaced** in 0.8.0 by [every-topic-mirrors.md](every-topic-mirrors.md).

## The problem, and how we knew

A standby was stopped. Tables with `on_drop = "keep"` were made and filled, some were dropped, and the standby was promoted.
All their rows stayed in `json` and `debezium`, though the surviving history never had them. `status` and `verify` exited 0.
The coordinator took a table that the source lacked for dropped. Only a restore, with its new epoch, asked.

## The design

A lane records where it began to follow a kept table, its *debut*. A gap that begins below that may have undone the table.

- While the lane exists, it stops before it would leave the rows, and asks (`Verdict.UNDONE`). A start of the table ends the doubt.
- Its tombstone and last report have the debut too. If the lane is forgotten, the relay finds it there and halts the pipeline. `new-epoch` then brings the lane back to ask, as after a restore.

The halt needs a standby that lacks a table's whole life, and the 5 to 10 s after its drop in which it is forgotten. A detached leaf is forgotten sooner.

| turned down | why |
|---|---|
| Delete the rows unasked | A gap can begin before the fork, so the table may have been real, and dropped in the gap. |
| Go by the lane's generation | That is the position of its retirement. Each failover just after a drop would ask or halt. |
| Bring a forgotten lane back by a mark | It would spare the other tables their copy, but needs debts and bases in mid-epoch. Not built. |

## Tables of earlier releases

0.4.0 and 0.5.0 recorded no debut, so a failover to before an upgrade passed in silence. What `upgrade` does know is that each table began at or before the journal's end.
`LatestDebuts` records that as the debut of each kept lane. A debut that is too late only widens the question, and no row goes without an answer.
Forgotten tables share one debut, in the binding's history, if any has left rows. A failover below it halts the pipeline, and a new epoch clears it.

| turned down | why |
|---|---|
| A debut in each old tombstone | An archived one has only its last report, which is not written again. |
| Halt at any failover to before an upgrade | It would copy every table again, where one lane can ask. |
| Take the position of the topic's first record | It may have expired, or be a namesake's. |

The cost: a failover to before the upgrade asks about a kept table that was truly dropped, too, and halts if the old release forgot any, however long ago.
`OldStateTest`, `RestoreDetectorTest` and `UpgradeIT` test the parts. `upgrade-failover.sh` runs both cases on the real releases.
Four runs ended in its own set-up, as 0.5.0 needs a grant and the full identity for a new table.
It also counted deletes by tombstones, which its config had left off. The `forgotten` case then failed with a gap and no halt, and later passed unchanged on a loaded machine.
The likely cause is in the script. It went on once the table had left `status`, which is 5 to 10 s before it is forgotten, and a lane that is still there asks in place of a halt. It now waits for the last report.

## What is not covered

The simulator's oracles did not see this bug. `KeptRowsOracle` [now does](checks-that-can-fail.md).
A failover that loses commits now reads all of `schemas` once. That was not timed.
