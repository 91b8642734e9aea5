# Receipts: a signature does not prove an announcement

## The problem, and how we knew

[trust.md](trust.md) held that a role which reads the secret can cost only a gap or a copy. `new/false-announcements` had such a role lie to a running node, at 237ac93d:

| the lie | the effect |
|---|---|
| A `text` column's base type is `boolean` | Rows that never were, in `json` and `debezium`, in tables that stayed `live`. |
| An edit of a gate allows a renamed excluded column | Its values reached `early`. Edits were never under the marks' key. |
| A column's type is null | The node ended with a `NullPointerException`, again at each start, until the slot was dropped. |

## Options

Only the last two were built.

| option | verdict |
|---|---|
| Mend each: compare kinds, encrypt edits | By reading, a false drop and a false `ADD` of the excluded column get round that. Every field of a definition is a lever. |
| Compare an announcement with the present catalog | Later DDL makes a true one differ too. |
| A receipt in a logged table | Publications `FOR ALL TABLES` take it in, which halts their subscribers. |
| Ignore a message with no receipt | No gap, but a relay that reads it again after a crash would believe it, and a true one that lost its receipt would be hidden DDL. |
| A gap for any DDL in the backlog of a crash | Closes the remainder, but a crash must lose no event. |
| **A receipt in an unlogged table; a message with none is an error in the log (chosen)** | It was once [turned down](bugs/readers-can-forge-marks.md), as a crash empties the table. But the table can say from where it is complete. |
| **Refuse a null that the record's type does not allow (chosen too)** | For that backlog. One walk over the records, so a new field needs no check. |

`emit()` inserts the message's position, so a receipt fits no other message. Receipts go when the slot's `restart_lsn` has passed them. One question returns up to 5,000.
The log can show a commit that queries do not see yet, for as long as a synchronous standby is down. The relay does not wait: it tries to insert that position, and being blocked for 50 ms is the proof.

The price is one insert in each announcement, and one round trip of the relay's. Neither was timed. DDL now also fails while another transaction holds that table exclusively.

## Through a crash

At first the log before the first relay's start after a crash or a promotion was believed by its signatures, which left wrong rows and a leak (`ForgeryIT.aWellFormedForgeryCostsAGapOnceTheReceiptsAreLost`).
A reader can see all state, so a proof must be a write. It must also be logged, reach no publication, and not make migrations wait for each other. Only the last option was built.

| option | verdict |
|---|---|
| A row of a published table, which the log itself would show | It would replace signatures too. But every table that can be published is in all publications `FOR ALL TABLES`. |
| A gap only if such a role exists when the relay starts | The role may have been dropped since, and its mere presence would make a crash lose events. |
| A chain of hashes in a sequence | 64 bits, a lock around each link, and the relay must read its whole backlog before it believes any. |
| A comment, or a materialized view | Each write is DDL, which fires others' triggers and holds a lock until the commit. |
| A large object for each receipt | Each needs a `GRANT`, or a reader's `pg_dump` fails. |
| **One large object, with a page for each receipt (chosen)** | Pages are separate rows of the system catalog, and a sequence hands them out. |

The table stays as the index, and for commits that queries do not see yet. A miss fills it again from the object, so nothing is believed for having lost its receipt.
After about 256 pages, the relay packs the receipts that are still needed, unless a transaction with DDL is open.
A standby's copy of the slot can be behind the receipts that were removed. So a commit that a relay has confirmed needs none, which `slot_seen` records inside the log. A forgery is never confirmed, and lies below the next slot's floor.

The price is an object outside the schema, which dumps include and `destroy` must remove. A materialized view names it, for `vacuumlo`; a row of the table did so at first, but [went with each crash](message-copies.md#narrowing-what-counts-as-incomplete). If it is lost all the same, a crash with unread DDL costs a gap.
On 14, by hand: a promoted standby had the same receipts, `vacuumlo` spared the object, and a reader dumped it. A page took 0.05 ms (5,000 in one statement, run once), and packing them 40 ms.

## What remains

Such a role can cause a gap at will. And the log up to the first relay's start after an upgrade is believed as the earlier release believed it:
its true announcements left nothing that a false one lacks, so to refuse them would put a gap into every upgrade with DDL in its backlog.
