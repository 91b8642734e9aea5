# The token

## The problem
A read returns 200,000 copies of a row, and the log between the low and the high mark holds one
delete of it. The right count is 200,000 if the read saw the delete and 199,999 if it did not. Both
histories have the same marks and the same log, so nothing built on marks alone can choose.

## Options
| option | outcome |
|---|---|
| Drop touched rows from the chunk, as keyed designs do | Loses 199,999 rows. |
| Replay the whole window | Counts a change twice when the read saw it. |
| Marks alone, reading again until the window is quiet | Built and measured below. Stalls on a busy range, and is still wrong when a commit is logged before the low mark and visible only after the read. |
| An exact position for each read, from a temporary slot | Creating a slot waits for every running transaction, for each chunk. |
| A token: the set of transactions that the read saw | Exact, and costs one function call in the read's own transaction. |

## Why the token
It turns the question into a look-up: a window's change is added exactly when the token did not see
its transaction. That has a consequence that shaped the rest of the merger: **a window may hold too
much**. Anything extra was seen by the token and drops out. So windows are trimmed lazily by whole
blocks, shared between reads, spilled, and rebuilt from the journal after a crash, and none of this
can change a byte of output.

## Marks alone, measured
A source with no tokens, such as stock MySQL, would have to take a chunk only if no change touched
it between its marks, and otherwise read it again. Commit 36ff2fb does that. It keeps the token for
the barrier alone, which flatters it.

**It is wrong.** The simulator ran the same 200 seeds on each:

| merge | wrong rows or a negative count | not live after 120 s of calm | passed |
|---|---|---|---|
| token | 0 | 0 | 200 |
| marks alone | 46 | 0 | 154 |
| marks alone, but a doubtful commit also spoils a chunk | 0 | 3 | 197 |

The last row shows the cause: commits that are logged before the low mark and visible after the read.
The simulator makes those far more often than a real database does. It is no remedy, as only a token
tells which commits are doubtful.

**It stalls under load.** `MarksTrial`, in that commit, copies one store both ways by turns, three
times each, with one node. There are 20 tables with Zipf writes, a hot table of 20,000 rows that takes
a fifth of the writes, and a tie of 300,000 rows and a pile of 20,000 that take 0.8% each: 772,000
rows at first, and more after each loaded run. Time runs from the first read until all are live, for
15 s at most. The 32-core machine was shared (load average 82 to 121). A warm-up pair
of runs is left out, and output was not checked.

The token took every chunk that was offered, in every run: one read for each chunk. For marks alone,
the last three columns give chunks offered for each one taken.

| writes/s | chunk | token: seconds | marks: seconds | token: million rows read | marks: million rows read | all tables | hot table | tie |
|---|---|---|---|---|---|---|---|---|
| 0 | 4 MB | 1.3, 0.7, 0.8 | 1.0, 1.0, 0.8 | 0.77 | 0.77 | 1 | 1 | 1 |
| 100 | 4 MB | 0.8, 1.2, 0.9 | 1.1, 1.3, 0.9 | 0.83 | 1.1, 1.0, 1.0 | 1.2, 1.2, 1.2 | 3, 3, 1 | 1, 1, 1.2 |
| 2,000 | 4 MB | 0.8, 1.0, 0.9 | 2.1, 4.2, 2.1 | 0.77 to 0.78 | 2.5, 3.7, 2.4 | 1.5, 1.5, 1.5 | 2.0, 1.8, 1.6 | 1.9, 2.4, 1.7 |
| 2,000 | 0.1 MB | 4.2, 4.3, 4.6 | 7.2, 7.7, 7.1 | 0.79 to 0.81 | 4.8, 3.8, 3.2 | 1.05, 1.06, 1.04 | 1.1, 1.3, 1.3 | 1.1, 1.1, 1.1 |
| 20,000 | 4 MB | 2.0, 1.4, 1.9 | unfinished: 16, 14, 15 of 23 tables | 0.79 to 1.1 | 8.3, 9.6, 6.8 | 4.3, 5.6, 4.6 | 29, 31, 17 | 71, 8, 34 |
| 20,000 | 0.25 MB | 5.5, 5.2, 4.6 | unfinished: 4, 2, 2 of 23 tables | 1.3 to 1.7 | 12.1, 13.2, 13.2 | 2.0, 2.1, 1.7 | 2.5, 2.4, 2.4 | 3.2, 3.8, 3.9 |

In one run of marks alone the store took only 15,157 of the 20,000 writes/s.

We had guessed that the hot table would never be copied at all. At 2,000 writes/s it was, because
the planner cuts a table into regions after its fourth read, and a small region is read in a short
window. Smaller chunks help in the same way, but not a tie: any bucket that is refused costs another
scan of the whole tie, so rows read grow even when nearly every chunk is taken. The tie was
unfinished in all six runs at 20,000 writes/s.

## The barrier
Commits from before a generation began are in no window, so its chunks must have seen them all. Our
first idea was for the coordinator to put the next transaction id into the start mark. That is
wrong: a transaction can take a higher id and commit between the moment the id is sampled and the
moment the mark is logged. A second mark after the start would do, but needs its own retries.
Instead each heartbeat names the position of the one before it. The first heartbeat known to have
begun after the start supplies its own transaction id as the barrier. It needs no extra message and
heals by itself; it costs about three heartbeats (0.3 s) before a table's first read, and a copy
waits for write transactions that were open when it started.
