# Kept rows go only for a stored copy, and stay in doubt only by an operator's word

**Replaced** in 0.8.0 by [every-topic-mirrors.md](every-topic-mirrors.md).

## The problem, and how we knew

Under `on_drop = "keep"` a topic can be the only copy. Four known issues lost such rows, or left wrong ones, and so did seeds 15491, 27451 and 50336, which we reproduced at 163ee8ba.
In all three the record that removes the row has the first `seq`s above a new epoch's base: a truncate in the first, deletes in the others. A debt was paid at the start mark, before anything had been read.

## The design

1. **A debt is replaced as outdated rows are.** The lane adopts the old rows, scans the table into Kafka, and only then empties itself. That *swap* outlives a drop, as before, and now a detach: the copy is cut off at that entry, and ends with the table as it was there.
   A `debezium` debt that would end in the stop for `--emptied` stops before its deletes.
2. **A retirement that would leave doubtful rows stops, if an operator can do better** (`Verdict`). That is so for a leaf that was detached while not live, as it can be attached again, and for a truncate that may have come before or after a hidden detach.
3. **A kept catch-all leaves and joins only if the log lacks the departure.** Otherwise it is safe: a departed leaf's deletes spare each key whose last record is a sibling's, and the retire mark freezes the catch-all first.
4. **A lane records the parents that no start has seen,** and reports them at the drop.

A leaf's old keys can lie in any range, and its deletes look only once whose they are. The rule was that no leaf is copied until all have deleted. A shard has room for one scan, so kept leaves take turns instead:
the merger freezes the siblings when one begins to pay, and deletes that have no copy wait for a swap and then look again.

## Options

| option | outcome |
|---|---|
| End the deletes at the detach, as the marked test asked | Saves only the rows not yet deleted, and none after a truncate. |
| Stop every kept table after a new epoch | The same race follows the operator's answer. |
| Copy in place, then sweep stale keys | The sweep's deletes do not add up, which every counting consumer would have to learn, and they race siblings. Not built. |
| Emit the topic's own rows again as reads, then repair | Never removes a row that the source has. But it needs a key, unchanged columns, and in a family a pass of deletes alone, so the swap would be needed too. Not built. It is the best lead for replacing rows in place. |
| Go on copying a detached table | Its later writes and truncates would have to be undone, and its late reads can overwrite an heir's keys. |
| Take a later `ALTER` with no parent for the detach | Any DDL on a table that was detached in the gap looks the same. |
| Ask whenever the coordinator keeps rows | Our first try. Most of 33 failures in 185 seeds were needless stops, for roots that swapped names and tables that were renamed and then detached. The lane's own log now decides where it has one. |
| Cut a catch-all's swap off when a sibling leaves | It could then emit a key that a new leaf had. It now goes on, and the deletes wait. |

Wrong guesses: we blamed a sibling's freeze for a swap that died at its detach. The cause was that a detached table has qualified keys, which passed for a change of key.
And after the loss of one shard, one lane swaps while the other repairs. Their generations then differ, which stalled the planner in at least 4 of 1,163 seeds.

We first exempted every kept catch-all. Family seed 7032 then lost a row in silence: after an unlogged drop, the leaf's last delete was committed after its heir's insert.

## What it costs

None of this was measured.

- After a new epoch each kept table passes through Kafka twice, one table of a shard at a time. Each `debezium` leaf but the last is also repaired once, and is `pending` until then.
- A leaf that asks holds up the new leaves and the catch-all of its family, as the answer may be to delete.

## A swap ends whatever comes

At first a gap, a `resnapshot` or a rewrite froze a swap, and a drop then left fewer rows than the topic had had. Reading the planner showed that a `pause` threw the stored copy away too.

- `LaneState.move` now cuts the copy off instead. A `CutOff` records what has become of the rows and what the lane does next, and both take effect at the last chunk. A drop and a detach use the same record.
  A `TRUNCATE`, a rename, `--emptied` and damage still end the copy, as its rows are then void or cannot be emitted. We rejected a cut-off at each caller: there are some twenty, and one that is missed loses rows.
- A gap can hide other chunks from each lane. So lanes report `finishing` and plan their folds in turn, the first shard keeps its runs for them, and the coordinator sends no mark meanwhile.
- Rows never go for a part of a read. A table that was taken for tiny and needs several chunks is scanned, and so is one with huge rows, by one reader.
- A kept catch-all that must leave and join stops and asks (`Verdict.EXPOSED`). A swap would have had to span two placements.
- A namesake hid the `error` of a table that was dropped while not live. It now carries that until it is live, and a warning is logged. A `last_report` would outlast that, but it ends the lane's writer, which may hold rows.

Seed 7219 of 697232e8 was another bug of the adopted debt: one lane's failed repair made the other's debt `Unreadable`, which forgot its base.

## Seeds that still failed

We ran the family simulation alone, under `"keep"`, for the seeds from 20,000 to 47,999, on the way to this commit. These of its 11,200 runs failed, and there was no time to fix them.

| seed | what is known |
|---|---|
| 23684 | A `json` partition with two lanes retires with its rows, is attached again under another name, and loses a shard. A later retire mark empties only the other lane. We did not find why it is sent. |
| 31365 | The second lost history in mid-swap, as below. It is announced, but the oracle counts only new epochs and this was one shard's loss. |
| 31387 | [A return across two new epochs](bugs/return-after-a-lost-history-doubled.md). |
| 41330 | A dropped table has retired with its rows. After a new epoch and then one shard's loss, that shard's lane gets a debt, and deletes its row unasked. The cause is not traced. |
| 45529 | A catch-all asks after its move, and is then truncated and dropped. `--keep-rows` leaves the truncated rows, with an `error`. |

Those runs were of code that was never committed, so they cannot be replayed. 31387 has since had its fix. The bug of 95521 below would explain 41330, but we could not check that, nor trace 23684.

A later sweep found these, which we traced at 2e519acf.

| seed | cause |
|---|---|
| 11471 | [Two placements truncated out of order.](bugs/two-placements-truncated-out-of-order.md) |
| 59601 | [A return across two new epochs](bugs/return-after-a-lost-history-doubled.md), as 31387. |
| 95521 | [A move ended on a blank report](bugs/move-ended-on-a-blank-report.md), and kept rows were deleted unasked. |
| 41807 | The oracle's. We had read it as a loss of kept rows, but the operator had said `--delete-rows`, and the third lane's shard had yet to meet that mark. `LanesOracle` now waits for it. |
| 42101 | The oracle's. A table with no lane was changed and dropped in the transaction that gave its name a lane. The shard's gap stands for that change, and `FamilyOracle` now counts such changes. |

At 7540cd13 we ran the family simulation alone for those of the seeds below 20,000 that have `"keep"` and three losses. Three of these 2,025 runs failed.

| seed | what is known |
|---|---|
| 3903 | A kept leaf is dropped, a namesake comes, and `new-epoch` is cut short and run again when no captured table has its id any more. The namesake's move then deletes the old rows. That is [the open part](bugs/namesake-in-a-halt-took-kept-rows.md) of an earlier bug. |
| 943 | A table is truncated in mid-swap and then dropped. One lane has the rows written since, and the other has none and an `error`. The oracle wants that `error` in the first. The trace shows no lost row, and we left the oracle as it is. |
| 12005 | A leaf is renamed while its deletes are late, and its new name passes on a row beside them. That came with [the fix for an heir's early deletes](bugs/heirs-early-delete-leaves-a-kept-row.md), and 44f5db7d is meant to mend it. |

## What remains

- A lost history in mid-swap takes the window and the addresses of the stored copy, so nothing is left to finish from. The same holds if Kafka loses the runs. The table is not live from then until its next copy ends, and the source has the only whole copy.
  A drop in that time is the limit "dropped while it is not live", and is announced as such (`KeptDebtTest.soIsOneAfterASecondLostHistoryHasTakenTheStoredCopy`). A detach stops and asks, as in family seed 9628 of 5a2f0b85. The oracle allows that only after two lost histories, and only if it is announced.
- `resnapshot --fresh` empties a kept table before it is read, as the operator has asked.
- A table that is attached and detached between two lists never reaches its root's topic. If it is then dropped, its rows stay in its own.
  No read can recover the rows that it had at the detach, but it should ask, as a leaf that is detached before it is live does (`PassingMovesTest`). That is not built.
  Only the lane knows the parents that it has passed, and only the coordinator whether those mean another topic under `"keep"`, so the reports would have to carry them.
  A stop in the lane alone would pass that test, but not the usual config, where only the root's section says `"keep"`. And the lane must remember its parents for a later drop, so it would need one more flag to ask only once. There was no time for that.
- A kept table that is dropped after its move has begun loses its rows (`KeptRowsGuardTest.aDropJustAfterAMoveLeavesThem`). The old lanes are emptied before the new ones may start, so that no row counts twice and no late delete hits a new row.
  To hold the rows until the drop can no longer matter, the new lanes must store their copy first, the old ones then go, and the copy must outlive a drop in between. That is a swap across two placements, which may lie in different shards and meet only through the coordinator.
  Merely waiting to empty them does not help, as the copy begins only once they are gone. There was no time to build the swap.
- `--delete-rows` misses a lane that the loss of its shard has ended with no debt, as it has no capture to delete with. That takes a second loss, of another shard, before all lanes have retired (`AnswersTest.aLaneThatHasStartedBlankWithNoDebtDeletesItsRowsToo`).
