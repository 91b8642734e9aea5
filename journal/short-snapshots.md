# Short snapshots, and scans that resume

## The problem

While any snapshot is open, PostgreSQL keeps every later version of every row, and each update of a hot row walks past them all.
Beside a scan of two minutes, an update in another table cost ten times the CPU, and the cost was still rising. The read cap and the brake made that worse, as they slept inside the snapshot.
Such a sleep also left the connection silent, so behind a proxy that closes silent connections a capped scan never ended.

A scan's progress lived only in its readers' memory. So the loss of all nodes, or a restart of the source, threw away everything that had been read.

## Invariants

1. Nothing is awaited while an unshared snapshot is open. `SnapshotOracle` allows it no simulated time beyond its own calls.
2. Only a keyless table's snapshot is shared, or one of a source whose rows have no fixed places. It is closed before any earlier output is read.
3. No connection that a task still needs is silent for much over a second.
4. A piece counts only once a mark names it, and that mark is written on the session that read it.

## Waiting

A reader has an account (`Pace`). It runs into debt while it reads, and pays between steps, when it holds no snapshot. Debts are paid in turn, so readers stay staggered.
The brake is told the rate of payment, not of reading: one chunk in a round of 250 ms would make a control period look like a copy.

A read is sized by the time that the last one took, to aim at a second. Only the statement is timed. Opening and closing may wait for a standby's replay, and smaller reads would not shorten that.
A deadline inside the statement was turned down, as the rows that it has given cannot be taken back. So one read can still be long where the rows suddenly get dearer.

| a shared snapshot under a cap | verdict |
|---|---|
| Every reader sleeps inside it, as before | The harm above. |
| Every reader goes at full speed | The shortest snapshot. But eleven bare `COPY`s had raised the writers' p99 from 8 ms to hundreds, and one to under 10. |
| The rows are paid for as they are folded | It keeps the average, but spares the source nothing. |
| **One reader goes at full speed, and the others begin a piece only once they have paid for it** | Chosen. The snapshot lasts at most as long as one stream needs. That reader then takes no task until it has paid. |

These were reasoned, and only the last was built.

Where it is not [copied by page](copying-by-page.md), a keyless table with a scattered index is now read by ranges. That can read each page [27 times](random-keys.md), but the brake can slow it without harm, and it resumes.

## Resuming

The merger keeps a `StoredScan` with the scan's window, and so in its checkpoints. `Mark.Stored` adds pieces to it. A planner issues one task for each piece that is missing, as it does for folds, with no anchor and no gossip.
Runs were already kept for as long as their window is open.

The first design for keyed scans tied them to one run of one primary, since a failover might undo a commit that a piece had seen. The mark makes that needless. It follows all those commits in the log, so
whatever undoes one of them undoes the mark too, or else is a gap, which ends the generation. A rewrite still moves every row, and the task that finds one closes the window.

Keyed scans have at least five pieces for each reader, so that losing those in hand costs about a tenth. They read nothing beyond the extent that they began with, as all rows there are in the window.

A keyless repair uses the same record. Its anchor closes the snapshot and stores all the source's pieces in one mark, and the earlier output follows as independent pieces.

## Repairs by key

With many snapshots, the merger replaces every touched key by its last image. A repair must then emit that image less what had been emitted. The staged difference does not tell what that was:

| key 7, changed during the scan | emitted before the gap | read | difference |
|---|---|---|---|
| read before it moved | v0 | v0 | none |
| inserted in the gap, and moved behind the scan | none | none | none |

| option | verdict |
|---|---|
| Read only the rows whose `xmin` the first token saw | Both rows of that table remain. |
| Send the touched keys to each fold | About 800 KB in each task for a window of 34 GB, and the planner could then make the output wrong. |
| Stage the difference, and a hash of each row that was read | The least bytes, but a new staged format. Worth building with cheaper repairs. |
| **Stage every row, with both counts in one (`PairedCount`)** | Chosen. No format changes. A keyed repair now stages the whole table once, as a first copy does. |

## Figures

Ten rows of another table took 1,000 updates/s while one node copied under a cap of 1 MiB/s, from PostgreSQL 18. Each cell is one run: the oldest snapshot that was seen, looking every ten seconds,
and the most CPU that an update took, against 200 to 310 µs with no copy. Up to three runs shared four cores, on a machine with a load of 40 to 150. This was before keyless tables were copied by page.

| | 82,500 rows, before | after | 825,000 rows, before | after |
|---|---|---|---|---|
| A UUID key | 3 s, 398 µs | 0 s, 220 µs | 83 s, 1,987 µs | 0 s, 243 µs |
| A keyed table's repair | 8 s, 471 µs | 0 s, 269 µs | 163 s, 3,295 µs | 0 s, 251 µs |
| No key and no index | 8 s, 471 µs | 0 s, 225 µs | 157 s, 3,270 µs | 91 s, 2,096 µs; 0 s, 319 µs |

The last cell has two runs. The first shared its cores with two other runs and the simulator, and its logs were not kept. That its one reader was starved is a guess. Looking every two seconds, the second run's snapshot lasted
about 8 s, and that of a third, beside the simulator alone, 16 s. So a shared snapshot is still as long as one reader is slow.

A table of a million rows with a UUID key was scanned at 20 MiB/s by one node, and interrupted once at about 60%. Each figure is one run, and each ended exact.

| times read | no fault | the node is killed | the source restarts | an index is built on another table |
|---|---|---|---|---|
| 0.7.0, in an earlier run | 1 | 1.61 | 1.96 | not run |
| now | 1.00 | 1.05 | 1.02 | 1.00 |

The oldest snapshot in those runs was 0.5 s old.

## Not done

- **A keyless table's repair holds one snapshot unless it [goes by page](cheap-repairs.md), even if it has an index.** Ranges would do if the earlier output were first stored by region, and not by hash: each region's task would sort its share
  along the index on its own disk, and subtract from each chunk the rows in its range. That would also spare keyed tables the staging above.
- **`verify` holds one snapshot for a table with no index.** Any other large table has [a token for each range](verify.md#short-snapshots).
- **A tie, a range that has outgrown its readers, and a table of huge rows that would otherwise be scanned** are read under one snapshot, at full speed.
- **The store** gives its rows no places, so its keyed scans share a snapshot.
- **The window's cost** still grows as the square of a scan's length.
- **A change of columns** starts a scan over, as its runs have the old layout.
