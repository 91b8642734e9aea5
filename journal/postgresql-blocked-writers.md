# Keeping writers from waiting behind a read

## The problem
A read holds `ACCESS SHARE`. A migration queues behind it, and every writer queues behind the
migration. A frozen reader cannot give way, and its backend ignores a cancel while it is blocked
writing to the socket.

A read also holds a snapshot. `CREATE INDEX CONCURRENTLY` on any table waits for that, a migration
of that table queues behind the index build, and writers queue behind the migration.

## Who ends the read
- **Timeouts on the reader's connection** (`idle_in_transaction_session_timeout`, `tcp_user_timeout`).
  To keep a wait under 1 s they would have to be under 1 s, and would then end a scan of hours at any
  pause for garbage collection, a spill or the rate cap, with nobody waiting.
- **End stalled readers from `ddl_command_start`.** That trigger does not know the table, and does
  not fire for `TRUNCATE`, `LOCK` or `VACUUM FULL`.
- **The coordinator looks every 200 ms.** Built first (19df7cc). But the coordinator reads too. If it
  is the frozen node, writers wait for a failover, and with one node they wait for ever.
- **The coordinator starts a loop that runs in the server** (71d19ee). It survived a frozen
  coordinator, but not a dead one, and without Kafka no successor is elected. A writer then waited as
  long as the scan lasted. It also stopped whenever the coordinator needed the connection.
- **A loop with no client, which every read makes sure of (chosen).** The server notices a lost client
  only when it reads or writes the socket. So the loop does neither, and whoever starts it hangs up at
  once, which makes the path after a crash the only path. It needs no coordinator, so it serves a
  command just as well.

The old loop also reported the writers' load in notices. The first write to a dead client's socket can
fail, and that ends the backend, so the sampling became a query of its own. The coordinator's guard
and heartbeats now share a connection, which leaves the readers as many as before.

An administrator can still end the loop. The coordinator and each reader, before its next statement,
start it again. Only a single statement that is under way while no coordinator runs goes unprotected.

## When to end it
The loop follows the waits outward from each reader, and ends the reader if the chain reaches anything
but maintenance. An index build that waits for a scan holds up nobody, so it is left to wait.

- A request for `ACCESS EXCLUSIVE` further down the chain counts as maintenance. Another role's query
  text is hidden, so a `TRUNCATE` there cannot be told from an `ALTER TABLE`.
- The same request on the table that is being read ends the read at once. It shuts the table to
  everyone, and most such statements would make the scan worthless anyway.
- `pg_blocking_pids` locks the whole lock table. Asking it about every waiter would cost most when the
  application is already contending for rows, so it is asked only about those who want an object that a
  member of the chain holds or wants.
- An index build waits for one snapshot at a time. At one look every 100 ms, a scan on eleven
  connections would take over a second to end, so the loop looks every 2 ms just after it has ended one.

## All that is held, and waited for
| who | holds | who can wait for it | what ends the wait |
|---|---|---|---|
| A read | `ACCESS SHARE` on its table and the indexes that were planned with | DDL, `REINDEX`, `VACUUM FULL`, and all behind them | The watchdog |
| | The same on catalogs and on the table's out-of-line storage | `VACUUM FULL` of a catalog, and so every login | They are given back within a few statements. If the node freezes just then, the watchdog. |
| | A snapshot, and its virtual transaction id | `CREATE INDEX CONCURRENTLY` and its kin; a standby's replay | The watchdog, once a writer or replay is behind |
| | A pin on a page of the table or of an index, while its client takes no rows | A vacuum; a standby's replay | The same |
| | For a moment, an advisory lock for starting the watchdog | Other reads only | They wait 2 s at most. |
| The watchdog | A snapshot, for up to 100 ms at a time (4 ms on a standby), and no lock | Index builds and replay | Its next `COMMIT` |
| The WAL sender | The slot's catalog horizon. Catalog locks for one look-up at a time. | Nobody | |

A read waits for its table's lock and for catalogs, 5 s at most; a read of many small tables waits for no table. The watchdog waits for a catalog only if its own
cache of it was flushed. The WAL sender waits for catalogs without limit, as starting over could cost more. `HeldByReadsIT`, `GivingWayIT` and `StandbyIT`
test a read's rows against a writer, except the advisory lock.

The price is a `DO` statement that a DBA sees running for as long as the pipeline is connected.

## Details, as built

### Locks

The **watchdog** in the server ends a read within about 200 ms in these cases:

- DDL is waiting to lock the table that is being read.
- A writer or a query is waiting for the read through any chain of locks, such as behind an `ALTER TABLE` that is behind a `CREATE INDEX CONCURRENTLY`.
- Such a chain leads to a vacuum of the table, and the read's node is taking no rows. The read then keeps a page pinned, which the vacuum may need.

The read goes on while only index builds, vacuums and the DDL of other tables are waiting. A read that was ended is made again later.

The watchdog is a `DO` loop, which `pg_stat_activity` shows as `tidemark_<name> watchdog`. It needs no client, so it works even if every node is
frozen. No read begins without it, and it stops when the pipeline's last connection has closed. Exempt it from any job that ends long queries.
If it is ended all the same, the coordinator starts it again, and so does a reader before its next statement.
They also replace it when the server's clock is set back, as it would sleep for as long as the step.
