# What a tester found in the triggers and receipts

The leaks and their fixes are in [gates.md](../gates.md#an-arrival-is-not-always-a-birth).

| tried | result |
|---|---|
| `new/migrations-pass-the-triggers` on 14, and on 17 with no superuser: 105 tables in one serializable transaction, savepoints, prepared transactions, eight migrations at once, three kinds of `pg_restore`, and a crash with the nodes stopped. On 17, a failover too. | 192 and 202 inserts had one event each. Only an unlogged table had a gap. |
| The examples and client library of 0.5.0, on an `early` with truncates | Both work, and the consumer of events gets each truncate in its place. |
| Six migrations of 300 tables at once, on 18 | All went through. |

**Found by reading:** a transaction's later tables were published under the 1 ms lock timeout that is meant for choosing a spare. That also covers the lock for extending a catalog's file,
so a brief wait would give a gap, or fail a migration of over a hundred tables. The six migrations did not show it. The limit there is now 5 s, and `ArrivalsIT` puts an advisory lock in the way.

*Wrong guesses:* that another owner's table would fail a large migration (`capturable` tests the owner), and that old messages would lack a field that the parser demands (by reading, none does).
