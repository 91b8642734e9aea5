# Verifying from outside the merger

## The problem
`verify` must prove output = source while both change, for 4,000 tables or one huge one, and must
notice a topic that was damaged after it was written.

## Options
- *Read chunks between marks, and let the merger compare digests.* The starting design. It never looks
  at the topic, so it proves only that the merger agrees with itself.
- *Sort both sides on disk.* Exact, but a right table of 1 TB would need 2 TB of disk.
- *Chosen:* records carry their transaction id, so the topic can be cut to any token. One pass sums
  hashes into buckets, and reads the source and the settled part of the topic side by side. Only if
  a bucket differs does a second pass keep rows, and only that bucket's.

## The barrier is needed only to condemn
A commit that is logged but invisible can be inside a copied row, where no token can take it out.
Waiting for every older transaction would let one long transaction block every run. So a match counts
at once, and only a difference has to be confirmed under a token that is past a barrier.

## Resnapshot mends what verify reports
At first a repair skipped records that were not its own, and stopped at the last `seq` it knew. A
forged record would then fail `verify` for ever while `resnapshot` found nothing to do. Both now read
through `LaneReplay`, and a repair takes any flaw for lost output. `VerifyIT` forges a record, appends
junk and deletes a topic's head, and checks the report and the cure.

That test showed one more fault. The forged record had the `seq` that the healing truncate was given
next, so a consumer that skips what it has passed would have missed the truncate. It now jumps ahead.

## Short snapshots
A table of 32 chunks or more is read in ranges of an index. A row's values put it in one range, so each half of a record counts if that range's token saw it. The proof is as strong as under one snapshot.
The highest values are read first, as a table that is appended to would keep its end out of reach. Smaller tables are still read in one sequential scan, which does not depend on the index that the copy used.

| for a table with no index, or one whose index is scattered | verdict |
|---|---|
| Read by page, and judge by page | Records have no pages. |
| Read by page, and leave out the rows that changed meanwhile | The rows are summed before those are known. Keeping a hash of each would take 480 GB for 6 TB. |
| **A scattered index is used all the same, and with none there is one snapshot** | Chosen. Random reads can be slowed without harm, and a snapshot cannot. |

## Figures
4,000 tables of 100 rows in shared topics took 17 s at a load average of 100 (7c4aac0, PostgreSQL 18).
