# The mirror stopped at every start, or waited for ever

**Found by** independent testers and a reviewer (models).

| seen | cause | fix |
|---|---|---|
| Updates of 40 rows of 20 MB ran it out of memory. | The queue between its threads held 16 parcels of any size. | The queue is bounded in bytes, and a row's NULLs count too. |
| One refused value among 2,000 rows of a first load ended it, and no table was named. | That load has no savepoint. | The transaction starts again, and its loads wait as text, so that the refusal blocks one table. A savepoint for each batch would have ended the `COPY` that [makes a load fast](../mirror.md#speed). |
| A target with a publication `FOR ALL TABLES` refused its updates and deletes. | Its tables had no replica identity. | All that it makes have `REPLICA IDENTITY FULL`. Tables that 0.8.0 made are left alone, as altering thousands would need as many locks at once. |
| A `transaction_timeout`, or `connect_timeout` in `--to`, ended every long index build. | Neither was lifted. | Both are, after the login. |
| It hung after its target lost power. | Its socket had the system's keepalive of two hours. | It uses the same sockets as the source's connections. |
| It exited if the target was down at its start. | The first connection was made outside its loop. | It is made inside. |

**Cost.** A target with `wal_level = logical` logs the whole of each deleted row. A mistyped host or port is now waited for, with a message.

**Test.** `ParcelQueueTest`, `MirrorIT.aFirstLoadThatTheTargetRefusesBlocksOnlyItsTable` and `aMirrorWaitsForATargetThatIsDownAtItsStart`, and `MirrorTablesIT.aTargetThatPublishesAllItsTablesTakesDeletes` and `noLimitOfTheTargetOrOfTheLoginCutsAStatementShort`.
`BatchingSocketsTest` covers the keepalive itself; a loss of power needs a packet filter, and has no test here.
