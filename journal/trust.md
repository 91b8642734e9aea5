# Trust: what the source cannot prove is a gap or a refusal

These decisions share a rule and no mechanism.

## Who can write a mark

**The problem.** Any role may log a message, so a secret in the database signed Tidemark's. A member of `pg_read_all_data` can read every relation.
A test's role read the secret, signed a mark, and the relay delivered it. A forged high mark covers a range with no rows, and the table is then `exact` without them.

| option | why not |
|---|---|
| Hide the secret | [Tried, and undone](bugs/readers-can-forge-marks.md). Only row-level security stops that role, and it would fail the role's `pg_dump`. |
| Derive a key from the id of the catalog's topic | It needs no record. But ids are in brokers' logs, and a copy of Kafka has others, so the backlog's marks would vanish unnoticed. |
| Bind each mark to its transaction's id as well | The writer would need the id first. A node that freezes between the two calls then holds a transaction open, and with it every barrier. |
| Keep the key's hash in the source, so that a stale writer fails | More SQL, and a writer can as well ask its catalog before each mark, which is one read of a field. |
| **Encrypt marks with a random key that only the catalog holds (chosen)** | Marks were under AES-GCM already, so only the key's origin changes. The writer no longer reads the secret at all. |

The first record of a key stands, and whoever first needs one writes it. Commands read it as nodes do.

**Replays.** The outer signature covers the transaction's id, but that role can sign again what it has seen. It cannot read the log. It can read the operator's requests
that no relay has confirmed yet, and so repeat a `resnapshot` or a `pause`. Every mark may be written twice or late in any case, and says what it was based on.

**A lost catalog** takes the key along. The next one is new, and the relay ignores the backlog's marks, as it should: they speak of placements that are gone.
That also keeps a pipeline on an empty Kafka from obeying its former life.

**An upgrade.** The backlog holds marks with no key, and some shards may have obeyed one that others have yet to get. They count up to a position that the source keeps.
My first plan had the set-up script take that position. But the old relay reads on until the script's end, so the journal's last transaction could be a heartbeat that the new relay ignores,
and that looks like a restore. So the first new relay takes it. A new slot sets it to zero, as a dump carries it into another log.

**Forged announcements.** I expected them only to freeze a table. `ForgedDdlIT` tells six lies under load, and a forged drop stopped the relay for good: it had forgotten the table, and `pgoutput` does not describe one twice.
By reading, a false alarm about the triggers and a message that cannot be parsed did the same. These now count as errors that lie in the log, so the third try at one place replaces the slot.
That gap hid a second fault, until the drop became the last lie: a made-up new table under a captured name drew the lane away from the real one, whose changes had neither events nor a gap.
A lane that hears of a new table while it still follows the last now believes neither. If the last one's departure is forged too, only the start mark shows the lie, and announces a gap over the lane's whole past.

**The remainder.** I thought that false DDL cost only a gap or a copy. It gave wrong rows and a leak, so announcements now need [receipts](receipts.md), which leaves only gaps.
So `check` fails for such a role unless `secret_readers` is accepted. Nodes do not, or a grant to an analyst would stop the pipeline at its next restart.

## A synced slot

A slot whose saved snapshot could not be looked for was trusted, and could miss a table's changes for good. It is now replaced, which is a gap, and `check` says so beforehand.
The price is a gap at each failover until the administrator has `pg_monitor`.

A standby's new copy waits for the primary's `catalog_xmin`, which overlapping writes hold still until the catalog changes. The coordinator now calls `touch_catalog()` every 5 s while the source has standbys and
a failover is not known to be lossless. **One call is not enough,** as I first thought: it helps only after a record of running transactions that is later than the copy.
In the test the slot stood still for the 20 s allowed without the calls, and the whole test took 8.6 s with them. Asking whether a copy is temporary would save calls, but a standby need not be in `source.url`.

## Debezium beside Tidemark

Debezium forwards every logical message to a topic, and stalls in silence if it may not create that. **The cause cannot be removed.** `pgoutput` sends messages to every reader that asks, whatever its publication.
Rows of a table of marks would go to every publication `FOR ALL TABLES`, which halted subscribers in 0.3.0.
Nothing in the database shows whether a connector has `message.prefix.exclude.list`. So the script and the first node refuse a database that Debezium reads until the risk `debezium` is accepted.
It is known by its connection's name or its slot's. Other idle slots, and a connector that comes later, get a note: a running pipeline must not stop for them.

## pglogical

It finds rows only by the identity's index, so `REPLICA IDENTITY FULL` took a subscription down. Its own tables would list only what has been synchronized, and a table can join a set at the provider at any time.
So no table is altered in a database with that extension and an origin that is not PostgreSQL's own. The operator can set the identity on tables that it does not fill.
Spock, pgactive and BDR are treated alike, as they descend from it. Only pglogical was run.

## Autovacuum

It gives way only to one who has waited for `deadlock_timeout`, 1 s, and the script waited for 500 ms. A longer wait for the exclusive lock would hold the table's writers up for as long.
The script now first waits for `SHARE UPDATE EXCLUSIVE`, behind which no writer queues. So does the trigger that takes the identity back.
A table that stays in use no longer keeps the later ones from being prepared; the script fails at its end, and names it.

## A bloated table

100 MB with 10 rows, on a disk that needs 160 s for it, was never copied. There were two causes.
- The estimate of 10 MB a row made it a table of huge rows, which is read in one statement. A row's part in the heap is at most a page, so the estimate now has that floor, and the table is scanned in pieces.
- A statement that was silent for 120 s counted as failed, and its retry met the same empty pages. Pieces would not cure that for dead index entries, or for a role that may not select `ctid`.
  A silent read now asks the server whether its process is at work, as the relay does. With no limit at all, a dead connection behind a proxy would hang for good.

It was then live after 248 s. That is more than one pass, as the planner races pieces that give no row for seconds.

## The timeline

Every connection called `pg_walfile_name`, which Aurora may refuse. The control file has the same number: a promotion writes it to `min_recovery_end_timeline`, and the next checkpoint to `timeline_id`.
Standbys were asked in that way already, so one query is left. The test withdraws the function, and asks before and after that checkpoint. Nothing was run on Aurora.

## BEGIN inside a transaction

Seen once, and **not reproduced.** Reading found one path that left a transaction open, an error other than the source's while a snapshot began, but its callers close the connection. That path now rolls back too.
The design no longer depends on finding them all. The server says after each statement whether a transaction is open, and a snapshot, a token or a mark that finds one closes the connection and fails.

## Details, as built

### What Tidemark creates

| object | what it is for |
|---|---|
| A replication slot | It keeps the log for Tidemark. The first node creates it, which waits up to three times for the write transactions that are then open. PostgreSQL can miss DDL while it makes a slot. So the node then makes and removes an empty large object, which renews the slot's view of the catalog, and reads only the log after the last wait. For that, the administrator who ran the set-up script must be allowed `lo_create` and `lo_unlink`, as every role is by default. |
| A publication | It lists the captured tables. Tidemark adds each through a function that first checks that this can break no write. |
| 32 spare publications, whose names end in `$1` to `$32` | They take [new tables](../docs/schema-changes.md#new-tables). PostgreSQL lets only one transaction at a time add to a publication, so one would not be enough. |
| Event triggers | They log schema changes, capture new tables, and [give way to other publications](../docs/postgresql.md#other-publications). They run as the administrator who created them. |
| A schema, which only Tidemark's role may use | It holds the functions, a view, two materialized views, fourteen sequences and six unlogged tables. One table has [receipts](../docs/postgresql.md#who-can-write-marks) for recent DDL, and one keeps requests such as `pause` in case the slot is lost. Another keeps the patterns of `source.include` if an event trigger of yours refuses Tidemark's `COMMENT`, and the others stay empty. |

One of the views holds the secret that signs Tidemark's messages, because no publication can carry a view's rows away. The other serves
[an upgrade](../docs/postgresql.md#upgrading-postgresql). Refreshing them changes nothing, but [DDL is refused](../docs/schema-changes.md#when-ddl-is-refused) and marks wait until that transaction ends. Two sequences serve [reads on standbys](standby-reads.md#why-the-rows-are-exact), and one shows [a lost catalog](../docs/runbook.md#lost-topics).
Three keep the slot's position, in case the slot is lost, and three say from where and on which timeline it can be trusted. Two say from where on [signatures and marks](../docs/postgresql.md#who-can-write-marks) have their present form, and two stand in for comments that could not be written.
