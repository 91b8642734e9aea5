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

## What remains

The log before the first relay's start after a crash, a promotion or an upgrade is believed by its signatures. Such a role can also cause a gap at will.
