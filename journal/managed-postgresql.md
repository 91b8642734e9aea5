# Setting up without a superuser

For an administrator who is no superuser, the script of 0.3.0 stopped at `ALTER SYSTEM`, and next at a function
with `SET deadlock_timeout`. One table of another owner then made the call that publishes a batch fail, and with it
every new copy.

## Steps that the administrator may not take
- **Recognise the service when the script is printed.** The printing role is not the one that runs it, and the
  list of services would never be whole. Only `rds_replication` is looked for, as it changes the statement.
- **Try each step, and hand over what is refused (chosen).** `ALTER SYSTEM` cannot run in a block that catches
  errors, so psql's `\if` passes over it. Those lines appear only if a setting has to change.
- **Run with no event triggers, on fingerprints alone.** This would need no superuser even on stock PostgreSQL,
  but output would be wrong between a `USING` and the next fingerprint. Not built.

Without `deadlock_timeout = 50ms`, autovacuum gives way only after the server's own second. Publishing waits
that long, under a lock request that blocks no writer.

## Grants on single columns
`LOCK TABLE` needs a grant on the whole table, and it is the only statement that locks before the transaction
takes its snapshot. With column grants, a query takes the lock just after the snapshot. The read is then given up
if the table's file, as that snapshot sees it, is no longer the present one. Asking for the kind of grant first would
cost every chunk of every table a round trip, so a connection learns it from one refused `LOCK`.

## The script's own cost
The procedure that prepares a table first found `reg…` columns by listing every such domain in `pg_type`. With
10,000 partitions that took 34 ms for each table, and the script ran for 343 s. It now follows each column's own type,
and the script takes 25 s (one run each, on a busy machine).
