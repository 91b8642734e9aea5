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
3 million rows of about 190 bytes, PostgreSQL 18, three nodes, 11 slots, `json`, at b504a08. The 32-core
machine had a load average of 130 to 165 from other work, so only the ratios mean anything.

| | to live | of which before the first row | node CPU |
|---|---|---|---|
| keyed | 6.95, 6.94 s | 0.8 s | 21, 18 s |
| no index | 13.2 (first use), 9.8 s | 7.1, 3.2 s | 33, 22 s |
| tie | 8.9, 10.6 s | 3.3, 4.9 s | 22, 20 s |

That is 65% to 78% of the keyed rate once warm. The folds keep up with the merger; the loss is the
scan before the first row.
