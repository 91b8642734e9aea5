# Small tables in batches

## The problem

4,000 tables of 100 rows, beside 15,000 writes/s, took 86 s on separate machines: PostgreSQL, three
stock brokers and three nodes, each with 8 cores. The brake allowed three or four slots, and together
they finished 30 tables a second. In samples of the readers' stacks, half of the time went to waiting for
the replicated write to staging, and most of the rest to round trips to the source.

On one machine, batching had seemed to offer a fifth at most ([planning.md](planning.md)).

## The limit

A client that does nothing but create 4,000 topics on those brokers, fresh ones each time, has a leader
for all after 16.2 s (200 in a request, with Tidemark's settings) or 16.6 s (900 in a request, with no
settings). The controller is done in under 3 s; the rest is the brokers' own work. So with one topic for
each table, no design reaches 10 s there, and a reader need only keep up with 250 tables a second.

## Options

| option | why not, or what it gave |
|---|---|
| More slots | The brake withholds them for the writers' sake, and each table would still cost two commits. |
| One snapshot and one pair of marks for many tables | It holds many locks at once, so a migration could deadlock with it. It also needs new marks, and windows that span tables. Not built. |
| A batch as one task of the planner | It would stay within a shard, and need its own adoption and racing. Not built. |
| **A slot takes many ordinary tasks** (chosen) | Mergers and planners see ordinary reads. Marks share a commit, and the tables' transactions share a round trip. |

Chunks that are staged together share one record. As separate records of one batch, each fetch would
have returned the whole batch, and a batch that Kafka made us split would have broken their offsets.

## Figures

`tidemark trial --rows 400000 --hard-cases 0 --rate 15000`. The repair is `resnapshot --all` under the
same writes, from the first `pending` table until all are `live`.

| | first copy, s | repair, s |
|---|---|---|
| 0.3.0 | 86.5, 65.3, 61.2 | 88 |
| the first batches (about ed8fb51) | 25.8 | 50 |
| a4eb618, with the other changes up to it | 26.8, 29.7, 35.9, 28.3 | 15, 13, 20 |

The first copies were checked and exact, but for that of 35.9 s: its check was spoilt, as the next
experiment's writers began during it and the digests then differed. The repairs' output was not checked.
Two further runs are left out because their writers never started.

The first batches left the repair at 50 s. Two causes were removed together, so their shares are not
known. Each borrowed connection to Kafka asked about every topic that it had ever used whenever it met a
new one. And a task that was only taken back from a busy node's queue counted as a failed attempt, so
its table was read alone.

## A fault on the way

In the first version (ed8fb51), cancelling one table of a batch while it was being read stopped the node.
The simulator's tables were too small to reach the check for cancelling. `BatchJobTest` now has the case.

## Order

Topics come at 250 a second, so tables are now started from the largest down. Strict priority for the
table with the most left would keep small tables waiting for days on a large source, so it gets every
other turn. The gain of the order by itself was not measured.

## The coordinator's pace

With later checks at a table's start, the first copy took 40.6 s, and start marks came at 130 a second. Three things held them back.

- The wait for one batch's leaders kept the next batch from being asked for.
- A review of all topics ran every five seconds on the same thread. With both mended (db7b29c0), a profiled run took 31.9 s.
- Tables are published five at a time, to spare the writers. Those that were published already went the same way, twice in a
  copy and twice more in a repair. That took 19 of the coordinator's 41 busy seconds (0b42f581).

`tidemark trial --repair` now times the repair before the check, so the repairs are checked too.

## Details, as built

### In batches

A reader takes up to 128 small tables, about one chunk in all. Their low marks are one commit, their rows
one query and one write to Kafka, and their high marks another commit. It locks one table at a time and
waits for no lock. A table that is locked, has changed, or turns out larger than its statistics said is
left to a read of its own. Repairs are batched in the same way.

Thousands of small tables then take about as long as Kafka needs to create their topics.
