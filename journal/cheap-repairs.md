# A repair that costs what was lost

## The problem

After a gap every table was read, had its whole topic read back, and crossed Kafka twice more, even if nobody had written to it.
With 0.01% of its rows changed, a table's topic was read 11 to 16 times: each piece found its first record by halving, and each probe fetched 2 MiB.
A keyless table's repair held one snapshot for its whole read.

## Invariants

1. A table that has its lanes' digest has nothing to correct. That is what the subtraction would have found, at the price of reading the topic.
2. Only a gap takes that short way. `resnapshot` is the cure for a damaged topic, so it always reads the topic, and it overrides a gap as the cause.
3. A comparison under many snapshots counts only in a lane that has had no change in its generation. The merger checks that, not the planner.
4. In a repair by page, a change counts unless the token under which its page was read saw it. Pages beyond the extent have the token of the snapshot that measured it.

## Comparing first

A table that is read whole, alone or in a batch, is read before its topic, and once. If it differs, its window stays open while the topic is read.

A table that is scanned first gets a scan that stores only each piece's digest. It resumes as any stored scan does, and needs no key: with no change at all, every snapshot has the same rows.
A lane reports in `Frozen` whether it has had a change since the repair began. So the planner sees a change in any lane, and ends the comparison at once.
If a change comes between the last report and the mark, its lane starts again, since the other lanes go live there.

A large table that was written to only during the gap is therefore read twice. That is the price of this design.

| to spare that second read | verdict |
|---|---|
| Store the rows while comparing | Then an untouched table costs Kafka its whole size. |
| Stop at a row whose `xmin` lies in the gap | A frozen row keeps its `xmin`, so after a wraparound old rows look new. It also misses deletes. |
| Compare the source's count of writes with that at the last start | Last month's partition was written to since its start, and is the table that must cost nothing. |
| Subtract sketches of both sides | They must be sized for a difference that nobody knows. |
| WAL summaries | They would spare the first read instead. Not built. |

## Reading the topic once

Three things were wasteful, and each has its own cure.

- **The search.** `SeqSearch` guesses an offset from the seqs that it has seen, and halves only where that fails. The probe that lands near enough goes on as the read.
- **The fetch.** A read that may stop anywhere begins with one batch at a time, and grows with what it has read (`FetchSize`). Checking a bookmark is now part of the read that uses it.
  As a read of its own, it fetched 2 MiB of the shared topic for each small table, which made their repair quadratic.
- **The cuts.** The lanes' records are laid end to end, and cut into pieces of about eight chunks or more. Each piece used to have a part of every lane.

Before a scan opens, each lane's first record is looked for, as a retention takes the oldest first.

## A keyless repair by page

[A first copy by page](copying-by-page.md) emits each range as it goes. A repair cannot, as it must subtract the earlier output by value. So it is a stored scan whose pieces list their reads, each with its first page and its token,
and the window keeps each change's page. A fold judges every change by `PageTokens`. Only the difference is staged.

The tokens stay with the scan's window, and so in checkpoints. A scan therefore has at most 8,192 reads, which is 750 MB each at 6 TB. A fold's window names the scan's, and has no copy of them.

| where the tokens could be | verdict |
|---|---|
| In the runs | A merger reads no runs, so each fold would have to stage all of them again. |
| Nowhere: apply them to the window as each piece is stored | A successor refills the window from the journal, and would need them again. |
| One for each piece | At 6 TB a piece is 12 GB, and two minutes of one snapshot. |

A first copy that met an unknown page used to end as a repair, which needed none. That way out must stay, or a source whose look-ups always fail would repair for ever. So the cause `pages` keeps the next start from going by page.

## Figures

A keyed table of 190-byte rows had 0.01% of them changed in a gap, beside an untouched table a tenth of its size. PostgreSQL 18, one broker and one node shared three cores. Each cell is one run, and `verify` found each exact.

| | 400,000 rows, before | after | 4,000,000 rows, before | after |
|---|---|---|---|---|
| Times that its topic was read | 11.4 | 1.10 | 15.8 | 1.14 |
| The untouched table's topic, MB read | over 3 | under 3, the least shown | 303 | under 3 |
| All of Kafka, MB read | 349 | 74 | 5,371 | 775 |
| All of Kafka, MB written | 69 | 66 | 769 | 672 |
| Times that the source gave the changed table | 1.00 | **2.00** | 1.00 | **2.00** |
| The same, the untouched one | 1.00 | 1.00 | 1.00 | 1.00 |
| With half of the topic expired: MB read | 405 | 3 | 2,610 | 7 |
| The same: times that the source gave the table | 1.07 | **2.03** | 1.01 | **2.01** |

These were timed on 16 quiet cores each, three times in turns. The later build also has that day's other changes. `verify` found each run of the large table exact, and the small tables were only awaited until they were live.

| | before | after |
|---|---|---|
| The repair of those 4,000,000 rows, s | 26.5, 27.8, 25.7 | 14.5, 14.9, 15.8 |
| Its topic of 288 MB, MB read | 4,770, 4,766, 4,667 | 322, 326, 326 |
| 3,000 tables of ten rows in a shared topic: their start, s | 25, 23, 22 | 17, 17, 16 |
| A gap in which one of them changed, s | 15, 17, 16 | 9, 8, 9 |
| Their topic, MB read | 72, 70, 70 | under 0.05 |

In one run on 20 cores, 30,000 such tables started in 104 s and were repaired in 59 s, with 0.4 MB read back. A gap in which all of them change was not measured.

Ten rows of another table took 1,000 updates/s while 550,000 rows were repaired under a cap of 1 MiB/s. An update took at most 220 µs beside a keyed table and 221 µs beside a keyless one, against 216 and 215 µs before the repair, in one run each.

A first version read the smaller topic 1.42 times. A batch there is about 1 MB, and each cut fetched the same one three or four times. Letting the last probe go on as the read, and halving the number of cuts, brought that to 1.10.
A topic of only a few batches can still be read more than 1.2 times.

The simulator at first did not catch a comparison that was trusted under writes. A write that the scan missed is still in the window, and is applied. Only one that undoes a write of the gap does harm, so the simulator now makes those.

## Not done

- **A table that differs still sends all its rows through `_runs`,** and those of its topic, and a keyed one stages all its rows too. A keyed repair by page would stage only the difference, but the relay would look up the page of every change to every large table.
- **A second gap keeps only the corrections that were emitted.** The source's pieces cannot be kept. Those of the earlier output could, if nothing has been emitted since, but runs live only as long as their generation's window.
- **A digest is of no use once rows have been altered,** so such a table always has its topic read.
- **WAL summaries** are not used. They must be asked from the lost slot's `restart_lsn`, which nothing records. So an untouched table is still read once from the source.
