# The DDL of a transaction that cannot be decoded

## The problem

The triggers say what DDL has done in messages of the same transaction. If PostgreSQL could not decode that, they were lost with its rows. Two open bugs followed from this.
The tables of that DDL had no events until a node described them. And as the DDL might have disguised an excluded column or taken a right, a pipeline that excluded anything lost every later commit.

## The rule

**Every message with a receipt also has a copy that a query can read.** The relay delivers an undecodable transaction from those copies, with no rows. It is then like one that a spare publication has to give, and needs no rules of its own for gates or lanes.

| invariant | how |
|---|---|
| A copy exists just if its message has committed. | It is a page of a large object, written in the same subtransaction. That is logged, needs a right, and is in no publication. |
| The relay knows whose copies to read. | A stream that starts at the log's end decodes nothing, so it cannot fail. With `client_min_messages = debug2` it still gives the id and place of each commit that has changed the catalog (`CommitPlaces`). Writing a copy is such a change. |
| Silence is no evidence. | Those notices are no interface. So the relay first commits a change of the catalog, and believes the answer only if it has understood a commit beyond the stretch. It waits until queries see each transaction. |
| A missing copy is noticed. | A trigger that cannot write one notes its position in a sequence. Each receipt must have a copy too, and each task at the commit must have noted its end. Otherwise the former rules hold. |
| Every relay delivers the same. | The transaction's position is 8 bytes into its commit record, and its time is that of its last copy. It carries the mark `Undecoded`, so a confirmed position is before the failure or after the mark. |
| A transaction that turns read-only has copies too. | Its tasks at the commit can store nothing, so they log a second, non-transactional message (`LoggedCopies`). A stream skips that once the slot is beyond it, so the tail confirms nothing above it until the transaction has ended and is confirmed. |
| No DDL waits for the cleaning. | Two objects take turns. The coordinator empties the idle one once `restart_lsn` has passed its last use. |

## Options

| option | verdict |
|---|---|
| More columns in the table of receipts | It is unlogged, so a crash would leave the bug. A relay could also miss a transaction that its predecessor has journaled, and take that for a restore. |
| The ledger itself | Packing it locks DDL out, and would have to write a whole backlog of messages again. |
| A non-transactional message for every copy | It needs no storage. But the relay would stop confirming for as long as any migration is open, and keep all its messages in memory. |
| To find the transaction by elimination | Two undecodable transactions that were open together look alike, and a successor does not know what came before the slot's position. |
| The raw log, by physical replication | It takes excluded rows out of the server. |

## What is left

Any user can log 32 MB that look like the copies of a read-only transaction, which makes the relay forget true ones. So does a search after 32 failures. The former rules then hold for that transaction.
The log of an earlier release has no copies, and nothing can make them afterwards.

Each message is now written twice, in the application's transaction. We did not time that.

The simulator loses commits with their DDL, which is now the rarer path. Copies are in the PostgreSQL adapter, which it does not run.

**Tests.** `UndecodableLogIT`, `LaterCommitsIT` and `CommitPlacesTest`.
