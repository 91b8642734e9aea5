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
| Marks alone, reading again until the window is quiet | Never ends on a busy range, and is still wrong when a commit is logged before the low mark and visible only after the read. |
| An exact position for each read, from a temporary slot | Creating a slot waits for every running transaction, for each chunk. |
| A token: the set of transactions that the read saw | Exact, and costs one function call in the read's own transaction. |

## Why the token
It turns the question into a look-up: a window's change is added exactly when the token did not see
its transaction. That has a consequence that shaped the rest of the merger: **a window may hold too
much**. Anything extra was seen by the token and drops out. So windows are trimmed lazily by whole
blocks, shared between reads, spilled, and rebuilt from the journal after a crash, and none of this
can change a byte of output.

## The barrier
Commits from before a generation began are in no window, so its chunks must have seen them all. Our
first idea was for the coordinator to put the next transaction id into the start mark. That is
wrong: a transaction can take a higher id and commit between the moment the id is sampled and the
moment the mark is logged. A second mark after the start would do, but needs its own retries.
Instead each heartbeat names the position of the one before it. The first heartbeat known to have
begun after the start supplies its own transaction id as the barrier. It needs no extra message and
heals by itself; it costs about three heartbeats (0.3 s) before a table's first read, and a copy
waits for write transactions that were open when it started.
