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

## Details, as built

### What makes it a fair source

| like a real database | how |
|---|---|
| No row ids | The log has whole before- and after-images, one change per copy. Reads give images only. |
| Logged is not visible | A commit reaches log readers first and snapshots later, in any order. Its row locks are held until then. |
| The log does not wait | It expires by size or age. A pipeline's confirmed position is a named cursor, which holds nothing back. A tail whose cursor has expired starts at the log's end. |
| Cursors are a little stale | They are saved ten times a second, so a crash can move one back. |
| Definitions change | Add a column, drop one, rename, truncate, drop. Adding a column with a value, or dropping one, rewrites every image and logs no row. |
| One tail | A new tail ends the connection of the old one. |

A truncate or change of definition waits until the table's earlier writers are visible, and a
snapshot of the table that begins meanwhile waits for it. Open snapshots block nothing.

### Tables and transactions

Types are `INTEGER`, `BOOLEAN`, `DECIMAL`, `DATE`, `TIMESTAMP`, `TEXT` and `JSON`, with values in
PostgreSQL's text. A table may have a primary key and up to 32 non-unique indexes, fixed when it is
created. Every index holds whole rows, so each one costs another copy of the table.

A transaction is sent whole. It holds inserts, updates and deletes by predicate with a limit,
messages and changes of definition. Each operation sees the commits that are visible when it runs.
A predicate on the whole key, or on every column of a keyless row, is one look-up. Otherwise the
store uses the best index, or scans. A transaction that meets a lock gives up its own and runs
again, so it never deadlocks.

| limit | |
|---|---|
| Row | 32 MiB |
| Request | 80 MiB; 4 KiB before login |
| Log of one transaction | 1 GiB, held twice in the store's heap. Readers need only a block at a time. |
| Columns of a table | 1,600 |
| Connections | 4,096 |

### The Java client

```java
try (StoreClient store = StoreClient.connect("store://127.0.0.1:7400", "example")) {
  List<ColumnSpec> columns = List.of(new ColumnSpec("depot", ColumnType.INTEGER, true));
  TableSpec spec = TableSpec.of("public", "scans", columns, List.of(), List.of(List.of(0)));
  long scans = store.create(List.of(spec)).getFirst().relation();

  store.commit(new Transaction().insert(scans, Image.of(List.of("7")), 200_000));
  OpenTransaction delete =
      store.begin(new Transaction().delete(scans, List.of(Condition.same(0, "7")), 1));
  delete.log();    // log readers get it, and no snapshot sees it
  delete.finish(); // now they do
}
```

The client's `pipeline` sends commits without waiting for each, `snapshot` reads with a token, `log` reads from
a position, and `expireLog` makes a gap at once.

### Generated tables

A table's starting rows can be computed from a seed, so that it has terabytes and takes no disk:

```java
GeneratedRows rows = new GeneratedRows(/* seed= */ 1, /* rows= */ 5_000_000_000L);
store.create(List.of(rows.table("public", "shipments", GeneratedRows.Access.KEYED)));
```

The rows are distinct, have ten columns and about 200 bytes, and are numbered from 1 in their first
column. That column either is the key (`KEYED`), has an index (`KEYLESS_INDEXED`) or has neither
(`KEYLESS`). Real writes are kept on top, and a replica copies only those. The starting rows are not
in the log; `new RowGenerator(seed).row(id)` gives them to a checker. Such a table cannot be
rewritten. Its reads touch no disk, so label any figure measured on one.

### Durability

| in the folder | holds |
|---|---|
| `log/` | The change log, which is also the only write-ahead log, and the position below which it has expired. A commit is synced before anyone can read it. |
| `rows/` | RocksDB, flushed only together with a checkpoint that says which commits it has. |
| `identity` | The folder's id, and a bound above every transaction id handed out. |
| `cursors` | Each cursor, and its last confirmation. That shows a Kafka that has gone back in time, and tells a restart after the log has expired from a restore. |

Every start replays the commits that the checkpoint lacks, at most about 256 MB of log. A torn last
write is cut off. Damage below the last sync is reported, at start if it is in the newest file or is
needed for recovery, and otherwise to the reader that meets it. If the disk fails or fills, the
store exits with status 1. A crash during a rewrite leaves the half-made copy on disk, unused.

### Speed

The store is meant to be fast enough that it never limits a benchmark of Tidemark; [the journal](store.md#its-rates-in-010) has the rates
that were last measured. To measure its inserts, reads and log on your machine, start an empty store, and run this on the
[test class path](../docs/contributing.md#running-a-class-by-hand):

    java dev.tidemark.store.StoreBenchmark store://127.0.0.1:7400
