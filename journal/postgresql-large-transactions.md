# Large transactions in PostgreSQL

## The problem
A position is the end of a commit record, so nothing of a transaction can be relayed before its
commit. One slot has one decoding process, so while it sends a large transaction, every table waits.

## Streaming or not
The relay streamed up to 0.4.0, and [no longer does](bugs/savepoint-rollback-stopped-the-relay.md).

One `INSERT` of 3 million rows that took 5 to 7 s, with a mark every 20 ms (`PostgresCosts huge`,
PostgreSQL 18.6, 71d19ee). One run each, side by side on a shared 32-core machine at load average 25.

| Variant | Longest lag of a mark |
|---|---|
| Sent after the commit | 24.5 s |
| Streamed, with a reader that is always waiting | 20.3 s |
| Streamed, with a reader that lets the socket fill | 15.1 s |

The decoding process was the limit in all three, at 87% of a core. Streaming lets it start early;
it cannot help when a bulk insert outruns it threefold.

## PostgreSQL can stream rows and lose their rollback
Reading how the server marks a subtransaction as streamed raised a doubt: it goes by the changes
held in memory, and a subtransaction that was read back from a spill file in several batches has
none. `TransactionIT` then got 300,000 rows that had been rolled back, on 14.23 and on 18. It takes
a spill, which happens when the tail restarts inside the savepoint, or when a large out-of-line
value keeps the server from streaming. On 18.6 this shows it with no Tidemark at all:

```sql
CREATE TABLE t (id int, big text);
ALTER TABLE t ALTER big SET STORAGE EXTERNAL;
SELECT pg_create_logical_replication_slot('s', 'test_decoding');
BEGIN;
INSERT INTO t VALUES (1);
SAVEPOINT a;
INSERT INTO t SELECT 2 FROM generate_series(1, 20000);
INSERT INTO t VALUES (3, repeat('x', 30000000));
SAVEPOINT b;
INSERT INTO t SELECT 4 FROM generate_series(1, 150000);
ROLLBACK TO a;
COMMIT;
SET logical_decoding_work_mem = '16MB';
-- Lists the abort of b, but none of a.
SELECT data FROM pg_logical_slot_peek_changes('s', NULL, NULL, 'stream-changes', '1')
WHERE data LIKE 'aborting%';
```

- *Turn streaming off:* right, at the cost in the table above.
- *Leave the stream to ask on the same connection:* the server would then decode the whole
  transaction again.
- *Ask `pg_xact_status` over a second connection (chosen at the time):* only at the commit of a streamed
  transaction that has subtransactions left. It borrows the connection kept spare for commands.

## Letting the socket fill
Following a million inserts cost the tail's thread 5.9 s of CPU when it was always waiting, and 1.6 s
with a pause of 1 ms after each small read (both in a cold JVM; 0.5 s once warm).

The pause first sat above TLS. TLS hands over one record at a time and the server writes one record
per message, so the tail slept once per change, and the same million did not arrive in 25 s. Every
test passed, as none sent many changes over TLS. The pause now sits in the socket below it (11.8 s
in a cold JVM), and `SetUpIT` sends 200,000 changes that way.

## Details, as built

### Large transactions

| A commit of 3 million rows, which took 6 to 7 s to write | Three runs |
|---|---|
| The longest time until the relay has a later commit | 16.9, 15.7, 16.9 s |
| PostgreSQL alone decodes such a commit, into a `count(*)` | 14.1, 12.0, 13.5 s |

These are from PostgreSQL 18 on a shared machine with 32 cores, at a load average of 45 to 70, so they are pessimistic. `PostgresCosts huge`, run
[by hand](postgresql-ddl.md#ddl-and-set-up), takes the first. This takes the lag up to the consumer:

```sh
./tidemark bench --postgres-bin /usr/lib/postgresql/18/bin lag-huge
```

A WAL sender can be silent for a long time while it works. After 5 s the relay asks the server about it, over the spare connection. It waits as
long as the sender is at work, and connects again if it is not.
