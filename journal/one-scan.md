# Reading a table that no index divides

## The problem
A keyless table with no index, a text key in a language collation and a tie of millions of rows all
have to be cut by row hash, which only Java can compute. No bucket is complete until the last row has
been read. So the time to live is the scan plus the output, where a keyed copy overlaps the two. To
stay near the keyed rate, the scan must be several times faster than the output, and one stream is not.

## Options
- *One scan for each bucket.* Resumable, and needs no storage. It reads the table once for each
  chunk, so it was never built.
- *One slot, sorting on its own disk.* Built, and kept for small tables and unexpected ties. It is
  limited to one stream and one disk, and loses everything with its reader.
- *Pieces under a shared snapshot, sorted runs in Kafka, then folds.* Chosen (21ac010). It costs a
  second sort and one more trip through Kafka.

## Details that were decided on the way
- **Nobody holds the snapshot idly.** The first design had a holder task and a mark for each piece.
  Sixteen shards' holders could take every slot and deadlock, and a session cannot write a mark while
  its snapshot is open. Now every task keeps the snapshot from piece to piece, so one task can finish
  alone and any one keeps it alive.
- **Pieces are remembered by gossip.** Each task reports the pieces that the planner's last word
  lacked. A new planner's first word has none, so it hears of all, even the dead node's.
- **One mark announces the scan.** It is written on a session that held the snapshot, which makes the
  token safe against a source crash. Folds on other sessions only repeat it.
- **Each fold has a window of its own.** Mergers trim staging below the oldest open window. With only
  the scan's window, staging would have grown to the size of the table.
- **Ties are found by what the sample lacks.** If a quarter of the bounds collapse, the whole table
  is scanned. Reading only the tie in pieces would scan the table once for each tie.
- **A repair is a scan with more pieces**: stretches of the earlier output, with negative counts.

## Figures
3 million rows of about 190 bytes, PostgreSQL 18, three warm nodes, 11 slots, `json`. Other work kept
the 32-core machine at a load average of 60 to 165, so the times are rough and even the ratios are noisy.
During the last row, and perhaps the end of the one before, an unrelated job was also writing to the
same PostgreSQL server.

| seconds until live | keyed | no index | tie | share of the keyed rate |
|---|---|---|---|---|
| b504a08, load 130 to 165 | 6.9 | 9.8 | 10.6 | 71%, 65% |
| 7c4aac0, load 60 to 85 | 3.8, 5.7 | 8.2, 6.5 | 8.2 | 46% to 88% |
| 7c4aac0, load 145 to 160 | 5.7 | 6.7 | 6.0 | 84%, 94% |

Nodes used 14 to 18 s of CPU for the keyed table and 19 to 23 s for the others. A trace of the last
row showed 1.3 to 1.6 s of scanning, and folds that kept ahead of the merger. If a keyed copy of this
table takes 2.5 s, the scan may take 1.1 s before the share falls below 70%.

Two things that the trace and the broker's files showed:
- The first scan waited 2 s for the `_runs` topic to be taken for missing. It is now made beforehand.
- 23 pieces on 11 slots left one slot reading alone for a quarter of the scan. The number of pieces
  is now a multiple of the slots. [copy-speed.md](copy-speed.md) has later profiles.

## Details, as built

[Short snapshots](short-snapshots.md) has since changed how keyed tables and repairs are scanned.

### The classes

A small table is read with others in a `BatchJob`, and a table with no usable index is read by `ScanJob` and `FoldJob`.
If such a table has a primary key, each piece is read under a short snapshot of its own. `KeyReconciler` then replaces every row that changed meanwhile with its last image from the window.

### In one scan

1. Readers on all nodes read physical pieces of the table. Each piece is sorted by row hash and stored
   in the topic `<name>._runs`.
2. When all pieces are stored, the source is not read again.
3. Readers fold the runs into chunks, one stretch of the hash axis at a time.

The pieces of a table without a primary key, and those of a repair, share one snapshot. On PostgreSQL,
the pieces of any other table are read under short snapshots of their own. Each row whose key changed
during the scan is then taken from the log instead. Such a scan starts over if the table is rewritten,
as by `VACUUM FULL`.

On PostgreSQL, a table that is larger than `shared_buffers` is also scanned if ranges would read each of
its pages more than three times, going by 2,000 neighbours in its index.

No rows come out during step 1, and `status` shows what share of the pieces has been stored. The scan survives as long as one of
its readers does, also when the table's merger moves. Step 3 survives the loss of every node. The scan
starts over if its last reader dies, if the source restarts, if it has to give way to DDL or a writer, or if the
table is paused. A shard scans one table at a time.
