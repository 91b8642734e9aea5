# A table's gap outlasted the `GRANT` that gave its right back

**Seen.** After `REVOKE` and a later `GRANT`, the table had no events until the coordinator had seen the right and started it again. With no node running, that was the whole outage.

**Cause.** The trigger logged the `REVOKE`, which marks the gate's columns as ungranted. It logged nothing for a `GRANT` on a published table, and only the coordinator's edit cleared the gate.

**Fix.** The table stays published without the right, so the log has all its rows. The trigger now describes each published table on which a `GRANT` gave the role something that it lacked.
If the gate was refusing rows, the relay takes that for a late arrival. The lane already knows that mark: it announces the gap up to there, and sends later changes to `early`. So the lane did not change.

| invariant | how |
|---|---|
| A revoke and a grant in one transaction still cost nothing. | The relay ignores the description unless the gate refused rows before that transaction. It still counts one entry, so that all relays number alike. |
| An outdated description opens no gate. | Before 18 a `GRANT` locks no table, and one on a schema never does. So a `REVOKE` or a column's rename can commit while it is open. Both describe the table, and the message has its snapshot. The relay [adds what that did not see](#a-prepared-grant). |
| Such a race costs no later event. | The trigger describes the tables again just before the commit. That also serves two overlapping grants that are both needed. |
| A right that went with a membership can come back by a `GRANT`. | That gate is shut, and the description opens it as the coordinator's edit would. |

**Turned down.** Locking each table against DDL, as an edit of a gate does. That keeps no `REVOKE` out, and `GRANT ON ALL TABLES` could fill the server's table of locks.

*Wrong at first:* a running node took a table with no `SELECT` out of the publication within half a second, as it tried to start it again. So the fix held only while no node ran, which is how the tests ran it.
An outside check on real processes found that. A published table now stays so until it leaves the pipeline, as one without `USAGE` or a column's grant always did.

## A prepared `GRANT`

No trigger runs at `COMMIT PREPARED`. At first the relay ignored a description that DDL or its own restart had overtaken, and a node's look ended the gap.

To apply the gained rights to the gate, as a review proposed, is not enough. The lane needs the table's types and key, which a gate lacks, and a gate does not tell a missing `USAGE` from a missing `SELECT`.
So each step of a closed gate has a memo (`ClosedTable`): the last definition that DDL has logged since it closed, and for each right the last transaction that gave it or found it missing.

| at the commit | it goes by |
|---|---|
| The columns | The memo's definition if the message's snapshot did not see it, and else the message's. |
| A right that rests on a catalog row of this transaction | It is held, as nobody else can change that row meanwhile. |
| Any other right | The memo's last word if the snapshot did not see it, and else the message. A description that finds a right present is no word, as it may be outdated too. |

A memo is stored with its gate, so it outlasts a relay, and each relay reads the same. A gap in the log shuts every closed gate, which voids its memo and all earlier messages.
An open gate has none, so a pipeline with all its rights stores nothing more. Nor does a `REVOKE` store a definition, as one command can close thousands of tables, unless [a `GRANT` is uncommitted](#a-grant-that-came-before-the-loss).

**A leak that this showed.** A `REVOKE` describes its tables without a lock too. Before 18, a prepared one could commit after DDL that had moved an excluded column to a captured name. The gate then went back to the old columns, and let the excluded values out.
Such a description now gives only its grants, by column id, to the gate as it stands.

**Not built: to bring the message up to its commit by [the copies of messages](../message-copies.md).** At `PREPARE` the trigger would describe every table whose grants the transaction has touched, and name its schemas.
At the commit the relay would fold the copies of all that the snapshot missed, as it does for a memo. Three things stand in the way, and each risks a leak where there is now a gap.
- A migration can begin before the slot's `restart_lsn` and commit after the `PREPARE`, so copies would have to be kept by `catalog_xmin`.
- A commit can be in the log before `restart_lsn` and still be unseen, so the relay must place every transaction that the snapshot missed.
- The copies of a transaction that has turned read-only are gone once it is confirmed, which would leave a corner open.

## A `GRANT` that came before the loss

That left a gap if the table was still readable at the `PREPARE`, or was not yet in the schema. There were three causes.

| cause | rule |
|---|---|
| The trigger logged only rights that the role lacked. | It logs each new entry of an access list that serves the role, as the older ones can go before the commit. A `GRANT` to another role still logs nothing. |
| A memo knew nothing from before its gate closed, so an older message was ignored. | **Whatever closes a gate beside an uncommitted `GRANT` leaves the table's whole definition.** That covers all earlier DDL, so no history is needed. The closer sees the `GRANT` as a running `xmax` on the rows of the table, its columns or its schema. |
| A `GRANT` on a schema named only the tables that it found there. | It takes turns with a transaction that puts a table there, as a schema's rename does. The later commit finds the table. If the other is prepared, the later fails and can be tried again. |

The closer is a `REVOKE`, or the relay's own query after a membership has gone. That query notes its position and the roles that remain.
An older message then counts only if it commits above that position, and only with the rights that it gave to one of those roles.

A transaction's last message on a table is applied again at its end. Otherwise `GRANT SELECT (a, b); REVOKE SELECT (b)` would open the gate with its first message, and nothing would close it:
its `REVOKE` still saw the right on the whole table.

| option | verdict |
|---|---|
| The copies of messages, as above | Not needed, once the closer describes the table. |
| Store the definition at every `REVOKE` | Simpler, but one command can close thousands of tables. |
| Name the granted schemas in the message, and open their tables by their memos | Refuses no DDL. But a table that is made there, or comes from an excluded schema, is in no publication, so the log would lack its rows. |
| Refuse a `REVOKE` beside a prepared `GRANT` | No trigger sees a membership go, and a `REVOKE` should not have to wait. |
| Search `pg_attribute` at every `GRANT` | That catalog is many times as large as `pg_class`. Only a command that has replaced no row of `pg_class` needs the search. |

## A prepared description that finds a right missing

This is the mirror image. A `REVOKE`, or DDL on a table that lacks a right, is prepared. A `GRANT` commits, and then the older description closes the gate of a readable table.
A test lost the next row in each of three such orders.

The `GRANT` leaves an open gate, which has no memo, and the relay could not know to keep one: the other transaction may begin after a prepared `GRANT` has logged its last message.
To keep a memo at every `GRANT` would store a gate for every table. So here the two commits are kept apart (`order_grants`), as those on a schema are.
The `GRANT` fails while the other is prepared. A `REVOKE` that simply commits never fails, and only its `PREPARE` does, beside a prepared `GRANT`.

Each side has one lock for all tables, as a lock for each could fill the server's table of locks. So a prepared transaction also keeps out such a command on another table.
At first only a running `xmax` on the table's rows made a `GRANT` wait, but a prepared `ALTER TYPE` describes a table and writes none of them.

**On real processes,** a random script ran 500 grants, revokes and DDL commands, some of them prepared, and killed the node at times. On 15, all 171 readable rows had one event, and no other row had any.
On 18, with memberships ending too, 36 of 265 readable rows lay in an announced gap, and nothing leaked. All 36 were written in one outage, near whose end a membership went.
That fits the rule that the whole backlog of a table is refused if it is unreadable after such a loss. Five of their six tables were unreadable as the node started, and the sixth was not traced.

## Still open: the gate opens and closes again beside a prepared `GRANT`

The role lacks `SELECT` and `USAGE`, and a `GRANT SELECT` on the table is prepared. Grants on the columns and the schema open the gate, and a column's `REVOKE` closes it again.
After `COMMIT PREPARED` the table is readable, but its gap lasts until a node has seen that. The message says that `USAGE` is missing, and the word that it came back went with the first memo.

*Tried on 15, and it leaks:* if the gate closed after the message's snapshot, take as held every right that the memo has not lost. That ends this gap.
But the prepared transaction may itself have taken the right, which the closer cannot see. On a table that is readable by its columns, prepare `REVOKE USAGE; GRANT SELECT`, revoke a column, and commit. The next row had an event, though the role could not read it.

A fix must tell a right that was missing before the transaction from one that it took, and the message does not say which.
To trust the memo only if the transaction has not otherwise described the table might do. That was not tried, and is safe only if every way to lose a right describes the table.
`RegrantsIT.aPreparedGrantCountsThoughItsTableBecameReadableAndUnreadableBeforeItsCommit` shows the gap, and is marked as a known issue.

## Tests

The simulator has no prepared transactions, so only the tests below run any of this.

`UnlockedArrivalsIT.aGrantThatComesBackEndsItsGap`, `RegrantsIT` and `LaterCommitsIT.theGapOfARevokeEndsAtTheGrant`.
