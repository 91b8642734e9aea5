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

## What it found in the service

- After a rewriting `ADD COLUMN`, a `debezium` table dropped its changes until it started again: they
  were not in `early`, and no gap was announced. The rows still ended exact. It showed on both sources,
  and b6be211 fixed it.
- A peak of 11 connections with a limit of 10, in two of twelve long trials on PostgreSQL. The second
  time, the trial showed who held them: the successor of a frozen coordinator had opened two at once.
  This is not fixed.

## What it found in the docs

- Guarantees said that Tidemark takes only a `SELECT`'s lock. Publishing a table takes `SHARE UPDATE
  EXCLUSIVE`, which blocks no write.
- `destroy` exits 1 for a role that is no superuser, and `down` forgets the number of nodes.

## Wrong guesses

- That Debezium's decimal keeps `1.00`. It does not, and `source.after_text` does, as documented.
- That a cap of 0.3 MiB/s would stretch the copy over its faults. Nine of ten tables were live at the
  first. The cap is now a tenth of that, and is raised by a restart once those faults are over.
- That each trial could have every fault twice. At load averages of 150 to 290 none had ended after
  15 minutes, as the tables grow while a trial runs. Pairs of trials now share the faults.

## The connection limit is still open
At `ccaf62f` a frozen coordinator's successor opened two connections before it had ended the old ones
(11 of 10). It now opens one, and waits until the old ones are gone. The next long run still failed
one trial, with 12 of 10, so that was not the only cause. We have not traced this one.
