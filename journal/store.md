# A stand-in database that is no easier than a real one

## The problem

The merge rule exists because a commit can be in the log and yet unseen by a later read. A store
that made commits visible in log order would pass every test with the rule removed. It also has to
take 60,000 writes/s over 4,000 tables, hold more than memory, and say exactly what each read saw.

## Visibility

| option | verdict |
|---|---|
| Version each row with its transaction id, and filter reads by the token | Needs vacuuming, and a key comparison for every row read. Not built. |
| Write rows to RocksDB only as their commit becomes visible | Chosen. |

With the second, a RocksDB snapshot between two groups of commits is exactly one token, and a read is
a plain scan. One lock covers the swap of the snapshot and the set of running transactions.

Recovery falls out of the same idea. RocksDB has no log of its own and never flushes by itself. It
is flushed between groups together with the token, and recovery applies the logged commits that the
token does not see. Counts are not idempotent, so replaying from a position alone would be wrong
whenever a checkpoint falls while an earlier commit is still invisible.

## Identical rows

Hidden row ids would make a delete of one of 200,000 copies skip the tombstones of all earlier
deletes, and the log would need a private half. Identical rows are one entry with a count instead.
A lock on that entry would let one writer at a time touch a popular row, once per sync, which is
gentler than a real database. So inserts take no lock, and removals claim a number of copies. Such a
delete takes 1.3 ms with its commit.

At first a transaction claimed nothing for copies that it had inserted itself. But a large commit is applied
in parts, so such a row is stored for a while, and a rival found it 897 times during one commit of a million
rows. Deleting it would have put a second removal of one row in the log. Own copies are now claimed too.

## Speed

All figures are single runs on a 32-core machine that other work was using, so only large
differences mean anything. docs/store.md has the table.

At be92cb6, pipelined clients reached 162,000 writes/s, but `tidemark load --rate 120000`, whose
connections wait for each commit, reached 87,000, 60,000 and 40,000 in three runs as the machine's
load average rose from 19 past 30 (the last two under a profiler). `perf` put 13% of the time in
memtable searches, and 6% in the thread that sent answers. 1bce2e7 added a filter to the memtables,
stopped RocksDB's writers from spinning, and let a waiting client be answered by its own thread. The
load then held 120,000 at a load average of 50. The load's own choice of how many connections to
open changed in the same minutes, so the gain cannot be put down to the store alone.

## A wrong guess

A transaction that rewrote a table and then deleted from it found no rows. It searched the current
snapshot, which was older than its rewrite. The checkpoint that a rewrite waits for now renews the
snapshot.

## Not shown

Tests kill the process under load and tear or damage its files. None cuts a machine's power.

## Its rates in 0.1.0
Each figure is one run of `StoreBenchmark`. The store and its client shared a 32-core AMD EPYC virtual machine with other work.

| | connections | rows or changes a second |
|---|---|---|
| Bulk insert of 4 million 200-byte rows into 4,000 tables | 8 | 721,000 |
| Inserts, updates and deletes over those tables, four to a commit | 8 | 162,000 |
| Log backlog | 1 | 911,000 |
| Reads of those tables, a snapshot each | 8 | 3,330,000 |
| Reads of a generated table | 1 | 2,040,000 |
| Reads of a generated table | 8 | 10,300,000 |
| One of 200,000 identical rows deleted, a commit each | 1 | 712 |

A core generates about 660 MB of rows a second, and serves about 430 MB with the socket's cost.
`tidemark load --rate 120000` held its rate for 15 s, with a median commit time of 4 ms.
