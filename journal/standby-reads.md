# Reading from standbys

## The problem
Reading 30 TB in hours takes more cores than a busy primary can spare. A standby has them, but its
`pg_current_snapshot()` lists no running transactions, it may be anywhere in the primary's history or in
another server's, and its replay waits for reads.

## The token
`StandbyTokenIT` has each transaction insert its own id, beside prepared transactions, rollbacks and
overflowed subtransactions. It plants each of the first four options in the installed function, and each
gives a wrong read within seconds.

| option | why it fails |
|---|---|
| The plain snapshot | It claims to see every running transaction. |
| Ask `pg_xact_status` after taking the snapshot | A commit in between seems to have been seen. |
| The same, if the replay position has not moved | Replay reports a position only after the commit has become visible. |
| The exported snapshot's file | It omits the running ids once a transaction has over 64 subtransactions. |
| Ask just before and just after, and try again if a commit fell between (chosen) | |

## Proving that the standby follows this primary
A promoted standby's follower is still in recovery, has the same system identifier, and can be ahead in
both position and transaction ids. It can change its timeline while a connection stays open, so a test on
connecting is not enough.

| option | verdict |
|---|---|
| Compare positions and ids before and after | A fork under a like load passes by chance. |
| Ask for the timeline | `pg_stat_wal_receiver` needs a grant, the control file is updated late, and `IDENTIFY_SYSTEM` takes a WAL sender for each reader. A primary that was restored without promotion keeps its timeline anyway. |
| A random pattern of commits and aborts | It needs no object, but takes dozens of transaction ids for each read. |
| A row in a table | Other publications take it in, and readers queue for its lock. |
| Two sequences, set to the primary's start time and log position (chosen) | One small commit. It also flushes the log, so an idle primary is no special case. |

The first plan was to wait for the second stamp before reading. But without `hot_standby_feedback`, replay
may be waiting for that very snapshot, and each would wait for the other. So the proof comes when the
snapshot closes, by which time the stamp has usually arrived.

The first stamp could be saved by using the low mark. That was left, as `verify` has no low mark, and the
mark's function returns a position from before its commit.

## A big table with no key and no index
Importing a snapshot on a standby can write wrong hint bits, so the pieces of a scan cannot share one.
Pieces under different snapshots are unsound without a key, and pausing replay to take equal ones would
hold up commits. So one connection reads all the pieces. The sorting and the output stay parallel.

## Connections
Sharing one primary connection among a node's readers would allow `source.max_connections` readers on each
standby. But then one broken read would void all the node's others, and falling back to the primary would
need a second budget. A reader keeps its own connection to the primary instead, where it is mostly idle.

## What the first runs on separate machines found
- **A scan that never ended.** The planner gives no more pieces to a reader that has stalled once, because
  others are to join its snapshot. On a standby none can. 400 simulator seeds with snapshots that cannot be
  joined did not meet this, so `CopyingTest` has the case.
- **Small tables were slow.** With a snapshot for each, 913 of 4,000 were live after 48 s. A batch now shares
  one snapshot and one pair of stamps, and 2,557 were live after 47 s, though that build had other gains too.
  Each table is locked in a savepoint, so that a batch cannot fill the lock table that replay needs.

## Against the aims
[The manual](figures-0.4.0.md#figures) has the runs. The last pair was of 448cce8b.

| aim | result |
|---|---|
| 75% in step from 1 to 4 standbys | 92% with two and 93% with four, by medians, for reads alone. The whole copy ran slower than one small standby can be read, so it could not show this. |
| A tenth of the primary's CPU for a row | Missed: 25% in the trial, and 14% without the fixed cost of starting its tables. |
| Beside writers, 80% of the idle rate | Missed. No brake held the reads in the two runs that were traced. One ran at 92% for 90 s, and then waited for the shards with the largest tables. The last read at 15 to 55 MB/s throughout, probably held by the limit on chunks in flight. |
| Writers' p99 within 10% of following alone | Met in two runs of three, on a primary too busy for that to mean much. |

The primary still does four commits for each chunk: two marks and two stamps. In a profile the marks' statements took ten times as long as the stamps',
and each commit also wakes two WAL senders. Starting a table describes it three times. Describing alike tables once was turned down, as it would help
the trial, whose tables have few shapes, far more than a real database.

The next step for the primary's CPU is to write both stamps inside the marks' transactions, which would halve
the commits for a chunk. It needs a read's proof to wait for the next low mark, and was not built.

## Details, as built

### Why the rows are exact

Before a read, Tidemark writes a stamp on the primary and waits until the standby shows it. A standby's
snapshot does not list the running transactions, so Tidemark works them out, and takes another snapshot
if it cannot be sure. It then writes a second stamp, and the read counts only if the standby shows that
one too. A server that has left the primary's history never does. The stamps are values of two sequences
in Tidemark's schema, and cost the primary two small commits for each read.
