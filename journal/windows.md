# Windows that exceed memory

## The problem
A slow read of a hot table can collect more changes than a merger may hold. They are all in the
shard's journal, so a merger could forget them and read that stretch again at the high mark. That
needs no window files. But the journal also holds the shard's other tables, and a tie or a table
with no index has many high marks on one window.

## Options
- **Spill** (`merger.Backlog`). Over its budget, a window is sorted into 256 hash buckets and written
  to local disk. A high mark reads the buckets that its chunk overlaps.
- **Re-read** (commit 6a488c9). Over its budget, a window is dropped. A high mark reads it again
  through a second consumer, from the nearest bookmark. It passed 200 simulator seeds.

## Figures
`WindowTrial`, in that commit, merges one journal in a local broker both ways by turns, three times
each. The budget is 4 MB and the window is 42 MB: 194,370 inserts. Busy neighbours add three times
that to the journal. Staged chunks are empty and output is only digested, as those cost both sides
the same; every run gave the same digest. The 32-core machine was shared (load average 79 to 117).
Times are the merger thread's CPU in ms, for each run.

| chunks | neighbours | way | whole merge | of that, at high marks | read back |
|---|---|---|---|---|---|
| 1 | none | spill | 543, 464, 512 | 195, 145, 197 | 42 MB from disk |
| | | re-read | 425, 412, 354 | 277, 277, 243 | 42 MB from Kafka |
| 1 | busy | spill | 713, 756, 828 | 208, 216, 247 | 42 MB from disk |
| | | re-read | 813, 823, 873 | 453, 433, 470 | 168 MB from Kafka |
| 32 | none | spill | 436, 423, 294 | 175, 139, 97 | 42 MB from disk |
| | | re-read | 2,695, 2,488, 2,401 | 2,564, 2,380, 2,267 | 1,344 MB from Kafka |
| 32 | busy | spill | 712, 522, 607 | 182, 103, 130 | 42 MB from disk |
| | | re-read | 7,916, 7,174, 7,133 | 7,561, 6,834, 6,812 | 5,345 MB from Kafka |

The shard passes on no live change while it works on a high mark. In the last case those pauses added
up to 0.15 to 0.23 s with spilling and 7.7 to 9.4 s with re-reading, which also took 4.2 to 5.8 s of
the broker's CPU against 0.2 to 0.3 s. Both the spill file and the journal were fresh enough to be in
the page cache, so neither side's figures show a slow disk. With 32 chunks and no neighbours,
re-reading took 19 s by the clock. We leave that out: it fits one 500 ms wait for each chunk at the
end of the trial's idle journal, which a live one would not have.

## Why spill
Re-reading wins one case, a single chunk in an otherwise idle shard, by about a fifth of the CPU. Its
cost is the journal's length times the number of chunks, and spilling's is the window's size once.
Even in the case that it wins, it holds the shard up for longer, as all its work falls at the high
mark.

It also does not free a node of its disk, as we had hoped. The unseen changes must be sorted to be
merged with the chunk, and that sort spills when they exceed the budget. Re-reading once and keeping
the result for the other chunks would be spilling with an extra read.

The journal is still read again for one purpose: a successor refills its windows from it, once, so
spill files need not outlive their process.

## A takeover during a long scan
A scan's window is open from its low mark until its last fold. A successor read all of that journal, the neighbours'
changes too, before the shard emitted anything. The journal could not be trimmed for as long, either.

- **Refill in the background.** It helps only while the source is being read. Once folds have begun, which is most of the
  time, nearly every replay meets a high mark that needs the whole window.
- **Ignore high marks until the window is full.** A replay would have to make the same choice, so every chunk of a large scan would need a
  transaction and a checkpoint. That slows each such copy to spare a rare pause.
- **Give the scan up.** A scan of many hours would then need a cluster in which no shard moves.
- **Keep a second merger warm.** It doubles the work, and does not help after a restart of all nodes.
- **Archive the window (chosen).** It is only a cache of the journal, so it cannot change the output, and the simulator
  runs it with steps as small as a byte. The others were not built.

`LongScanIT` puts 13.5 million changes into one shard during a scan, which is an hour at a sixteenth of 60,000 writes/s, and a tenth of them go
to the scanned table. From the kill of the merger until the shard had caught up took 8.0, 7.4 and 10.8 s without the archive, and 1.7, 1.8 and 2.2 s
with it. The runs alternated, on four cores of a busy machine, and `verify` passed after each. A takeover during the folds was tested, but not timed.

The archive has a topic of its own. `_staging` is trimmed behind the oldest chunk, and `_runs` is emptied by whichever shard plans a scan.

A successor still fetches an index and a block of each part before its first chunk, and there is a part for every 32 MB of
journal. That is about a hundred parts for an hour of a busy shard, but thousands for a day. Merging old parts would bound it, and was not built.

## Details, as built

### Why a fault costs only time

A successor must also have the open windows. It refills them from the journal. But a table with no usable index is read in one **scan**, whose window can stay open for hours. So the older part of a
long window is archived in the topic `_windows`, sorted by row hash, and a successor fetches only the share that its next chunk needs.

### In one scan

The merger needs every change to the table since the scan began, which may be hours of them. It saves those in the topic
`<name>._windows`, each time that its shard's journal has grown by about 32 MB, or by a few seconds' worth if that is more. A merger that takes over reads only that much
journal again before the shard goes on, and fetches the saved changes as its chunks need them. With 13.5 million changes
since the scan began, the shard had caught up 1.7, 1.8 and 2.2 s after its merger was killed, while the source was still being read.
Those are three runs of `LongScanIT` with `-Plong`, on four shared cores.

## More chunks than buckets

With 256 buckets, a scan of many more chunks read each bucket once for every chunk in it. Four times the rows and writes had the merger read 13 times the bytes.

| option | verdict |
|---|---|
| More buckets | Each spill keeps an offset for each, and a chunk still reads from every spill. |
| Sorted runs that are merged as they pile up | A merge of many gigabytes would run on the merger's thread, and stop its live changes for minutes. |
| **The first narrow chunk of a bucket copies it into 256 finer ones** (`DividedBuckets`) | Chosen. That chunk reads what it read before, and writes it once. Later chunks read only their share, and take over what has been spilled since. |

A change is now read twice, up to 65,536 chunks in a lane, which is about a terabyte. Beyond that each chunk reads at most two 65,536ths of the window.
In `DividedBucketsTest`, 4,096 chunks are given each of 30,000 changes once, where they were given each 16 times. Nothing was timed.
The price is disk: the copies stay until the scan ends, and so double its window there.
