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
