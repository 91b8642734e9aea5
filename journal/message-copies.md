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

## Narrowing what counts as incomplete

At first any doubt about any copy held for every transaction in the unconfirmed log. Four causes could be removed.

| cause | fix | invariant | test in `UndecodableLogIT` |
|---|---|---|---|
| `vacuumlo` spared the objects because a row of an unlogged table named them. After a crash or a promotion, and until a relay started, it removed them. | A materialized view names them. It is logged, and in no publication. | Whatever makes the ledger refreshes the view in the same transaction. | `copiesOfMessagesOutlastVacuumloAfterACrash` |
| Any user could log 32 MB that looked like a read-only transaction's copies, and the relay then forgot the true ones. | It keeps them all on disk, in two files that take turns. | A file goes only when each of its transactions has ended below the confirmed position. | `anUndecodableRevokeCountsThoughItsTransactionHasTurnedReadOnly` |
| After an upgrade, or after the objects were made again, younger transactions counted as incomplete until the slot had passed that point. | The position is noted, and then the objects are made under a new transaction id, which their rows keep. | A transaction with a higher id has no message below that position. Above it, the receipts and the triggers' note show a missing copy as before. | `aTransactionThatBeginsAfterLostCopiesAreReplacedKeepsItsDdl`, and its opposite `aTransactionThatIsOpenWhileLostCopiesAreReplacedCountsAsIncomplete` |
| A transaction with no DDL cost the slot of a pipeline that excludes something, if the objects were missing. | `CommitPlaces` shows that it has changed no catalog. | It counts only where the commit is placed exactly. A search may also pass over a relay's own messages. | `aTransactionWithNoDdlNeedsNoCopies` |

The third fix failed its test at first. The relay asked for the copies of every commit since the last one that was sent, and the commit that had made the objects was among them. It now asks only about the failing one.

The tests' server has no `vacuumlo`, so that test repeats its rule in SQL. We ran the real one of version 15 once, with `-n`, after a crash. With the script of 0.7.0 it would have removed the ledger. After this release's script it would have removed nothing, also in a restored dump.

To sign the logged copies was weighed for the second. That keeps out ordinary users, but not the readers of the secret, nor a true transaction with more than 32 MB.

## What is left, and the argument that no fix closes it

**The case.** The server cannot decode a transaction with DDL, and the database holds no copy of its messages.
Later changes of the tables that it made, renamed, reshaped or granted have no events until their repair begins. If the pipeline excludes something, or its role has lost a right, that holds for all tables.

**Without a copy, later changes cannot be emitted.** Take two histories, in which the undecodable transaction differs and all else is the same:

| | the transaction | later |
|---|---|---|
| A | drops `note`, adds it again, drops the excluded `secret`, and adds that again | A row is inserted, and the table is dropped. |
| B | drops `note`, renames `secret` to `note`, and adds `secret` | The same. |

In both, the stream ends with the same error, and then describes a table with the columns `note` and `secret`, as `pgoutput` gives names and no column ids. The catalog has no trace of the table.
In A the insert's `note` is owed as an event, and in B it is an excluded value. One answer is wrong, and a gap is the one that can be announced.
With nothing excluded, let the transaction instead make a table, with one primary key in A and another in B. Under a full identity the stream marks every column as part of the key, so the event's key is unknown.

The log itself has the messages, but nothing that Tidemark may use gives them:

- The error can come before the output plugin is asked, so no publication, plugin or copy of the slot avoids it.
- Physical replication would send every excluded row of the whole server to the nodes.
- `pg_walinspect` is missing on 14, and only a superuser can install it. Tidemark must work with an administrator who is none.

**A copy cannot be guaranteed.** There are three ways to lack one.

| way | why no design prevents it | what would only narrow it |
|---|---|---|
| The transaction ran under the triggers of an earlier release. | Those wrote no copy, and code that is installed later cannot change what they did. | An upgrade that demands an empty backlog gains no event: the earlier release meets the same transaction with no copy, and replaces its slot. It would only make the upgrade wait for that loss. |
| An administrator removes or empties the objects, or makes them unusable: by `lo_compat_privileges`, which lets every user write them, or by revoking their functions. | Whatever holds the copies is an object of the database, and its administrator can destroy it, as they can drop the slot or disable the triggers. Another store only changes which command does it. Copies in the log alone prove nothing: a reader of the secret can sign them, so they need a stored receipt, and one that was rolled back to a savepoint is sent all the same. | A second store for when large objects are unusable. An unlogged table loses its rows in a crash, which is when this setting [already costs a gap](receipts.md). A logged table is carried away by every publication `FOR ALL TABLES`, and breaks its subscribers. A comment or any other DDL fires the event triggers of others, which may fail it. **None was built.** |
| It turned read-only after its DDL, and was open during a stretch that is searched after 32 failures in a row. | A read-only transaction can write only to the log. Its copies may then lie between two failing commits, and to be sure of them takes a stream for each failure. [That was accepted](limits.md#the-second-check) as beyond a fix for the sound commits there, as failures can come faster than streams can start. | A higher bound than 32. |

The doubt is still wider than the loss in two corners. A copy that is missing from objects which were not made again, as after they were emptied, counts against every transaction with DDL until the slot has passed it. And a search counts as incomplete while the slot has yet to pass the objects' making.

**The test.** `LaterCommitsIT.whatFollowsUndecodableDdlWithNoCopiesLiesInAGapAndEndsExact` runs real nodes. One undecodable transaction reshapes a table, renames a second and makes a third, and each then gets an insert.
It asserts that no table has a false event, that each has a gap from before that transaction to after those inserts, and that `verify` finds all three exact.
Its cases are triggers that write no copy followed by the set-up script, which stands for an upgrade; removed objects in a pipeline that excludes something; and `lo_compat_privileges`.
`whatASearchMissesBetweenUndecodableTransactionsLiesInTheGap` shows the same for a search, though with no read-only transaction in it.

No independent check has judged this argument, and it admits a second store that nobody has built. So the case stays among the README's bugs.

## Costs

Each message is now written twice, in the application's transaction. We did not time that.

The simulator loses commits with their DDL, which is now the rarer path. Copies are in the PostgreSQL adapter, which it does not run.

**Tests.** `UndecodableLogIT`, `LaterCommitsIT` and `CommitPlacesTest`.
