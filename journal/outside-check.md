# A check from outside

## The problem

The checker and the simulator were written beside the service, and take the store's log or their own
decoding as the truth. A misreading that they share with the service, or a doc that says something
else than the code, would pass both. So the module `acceptance` was written from the docs alone.

## Where the truth comes from

| option | why not, or why |
|---|---|
| Compare only the end state | Misses a row that was wrong for a while, and every lost event. |
| Take positions from Tidemark's own events | Circular: a change at the wrong position would define the truth. |
| Decode the tables' changes from the source's log | It is what the checker does, and a second decoder. |
| **Writers record their changes; the log gives only each commit's id and position** | Chosen. Each transaction also inserts a receipt into a table that is not captured, which settles commits whose answer a crash took. |

Writers own disjoint ids, so each knows its before-images without a query. At the end their model
must equal the source, which checks the check.

On several machines the trial does not know when a fault strikes. So it is told only how often the
source will crash, and each writer must fail exactly that often. Nothing else is excused: a gap, a
jump in `seq` or a needless copy fails the trial.

## Two changes that followed failures

**The lock for publishing.** The check first allowed only `ACCESS SHARE`, and failed on the `SHARE
UPDATE EXCLUSIVE` of `ALTER PUBLICATION`. That lock conflicts with no write, and the only way round it is
a publication of all tables, which breaks deletes from keyless ones. So allowing it was right. But it was
allowed for any length of time, and it holds up DDL and vacuum. It must now be gone within a second, even
if every node is frozen as it is granted. The longest seen is 38 ms.

**Halving the trials.** At load averages of 150 to 290, no trial had ended after 15 minutes. 85b4333
then gave each trial half the faults in each phase, doubled the chunks and raised both caps on reads. The
cause of the time-out was never shown, and a format no longer met every fault in both phases. All of that
is undone. A whole trial takes about six minutes at a load average of 80.

## What it found in the service

| found | fixed by |
|---|---|
| After a rewriting `ADD COLUMN`, a `debezium` table dropped its changes until it started again. They were not in `early`, and no gap was announced. | b6be211 |
| 11 and 12 connections against a limit of 10, in three of twenty trials on PostgreSQL. A frozen coordinator's successor opened two at once, which was not the only cause. | 92327c5, then aa95f43, since which the server enforces the limit |
| After a lost catalog, mergers emitted the last second's events again, 265 commits in one trial, and `pos` fell. | ebd526a |
| A repair of a `debezium` table logged that its output was damaged, when it was whole. | 03b34e9 |

A review of the simulator's oracle found that it let `pos` fall after any lost checkpoint. Once it did
not, one seed in 4,000 failed, and f5dc1c5 fixed that.

## What it found in the docs

- Guarantees said that Tidemark takes only a `SELECT`'s lock.
- `destroy` exits 1 for a role that is no superuser, and `down` forgets the number of nodes.

## Wrong guesses

- That Debezium's decimal keeps `1.00`. It does not, and `source.after_text` does, as documented.
- That a cap of 0.3 MiB/s would stretch the copy over its faults. Nine of ten tables were live at the
  first. The cap is now a tenth of that or less, and is raised by a restart once those faults are over.
- That `status` works while the catalog is lost. It exits 1 until the operator restores it.

## Results
