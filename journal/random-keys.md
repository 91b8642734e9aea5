# Scanning tables with random keys

## The problem

A range of a random key, such as a UUID, finds each of its rows on another page. Once the table is
larger than the buffers, every page is read from disk about as often as it has rows.

`RandomKeysIT` copies 80,000 rows with a UUID key, three times the size of the buffers, while a writer
moves rows about. It counts `heap_blks_read`, which includes the survey's sample and the writer's own reads.

| | reads of each page |
|---|---|
| 0.3.0, by ranges | 27.7 |
| one scan | 1.76, 1.75 |

The scan itself reads each page once. The survey samples up to 16 pages for each region and follows
2,000 index entries, which is most of a table this small, and at most 6,100 pages of any table. The time
of a copy from real disks was not measured.

## How to tell

- `pg_stats.correlation` is missing until the table has been analyzed, and knows one column only.
- **Chosen:** the survey follows 2,000 neighbours in the index and compares the pages that they lie on
  with those that they would fill. Above three times as many, the table is scanned.

A scan sends every row through Kafka once more and emits nothing until it has ended, so a table that fits
in `shared_buffers` is still read by ranges. The first bar was a quarter of that. It had a keyless table
of about 90 MB scanned under one snapshot for no gain, and under a low rate cap no row came out for minutes.

## Short snapshots

One shared snapshot would hold vacuum back for hours on a large table. With a primary key it is not
needed: a row that nothing changed stays in its place and is read once, and any other row's last image
is in the log.

The window's net counts cannot give that image, because a row that was changed and changed back nets to
zero, and may still have moved and been missed. A map from keys to last images would need its own
spilling. Instead each change is weighted by its place in the window. A keyed image comes and goes in
turn, so its sum is never zero and has the sign of its last change, and the existing `Tally` does the rest.

A repair still shared one snapshot, as its runs held read rows and emitted rows already summed. [Short snapshots](short-snapshots.md) ended that.

A review found two faults in the first version (0b76b1c), which the simulator had missed because it has
neither failovers nor standbys. A task could join after a failover had undone a commit that an earlier
piece had seen. And the scan's token could come from a standby that was ahead of what the primary
showed. The scan is now tied to one primary and takes its token there.

## Not done

A merger that takes over during a scan still reads the journal from the scan's low mark before its shard
emits. That delay grows with the scan's length, and has not been measured.

## By page instead

A scan sends every row through Kafka once more, and emits nothing until it has read all. Even a UUID table that fits in the buffers, and so went by ranges, cost the source 7.1 µs a row against 2.7.
So the first copy of such a table now [goes by page](copying-by-page.md). The page is then like a `chunk_column` that is no part of the key: at every position the output is the source's rows on the covered pages, so no key is there twice.

| question | answer |
|---|---|
| Which tables? | Those whose chunk column would be a `uuid`, and those with no usable index. The start mark must say so, and the survey's probe comes later. Running it in the coordinator would put 2,000 reads for each large table before its start. `pg_stats.correlation` is low also for a table that several writers filled in long ordered stretches. A UUID that rises with time goes by page needlessly, and any other scattered key is still scanned. |
| What do consumers lose? | An update that moves a copied row to an uncovered page is a `boundary` delete, and a read later. A sink that goes by key may act on a delete, so `debezium` and compacted topics keep the scan. |
| What does the relay pay? | 7.4 to 10.9 µs for each change to such a table while it is copied (100,000 updates, PostgreSQL 18, a shared machine). One call for the whole stretch of log took 2.8 µs for each, but pays for every other table's records too, and was not built. |
| And a repair? | It goes by key as before, and needs no pages. |
