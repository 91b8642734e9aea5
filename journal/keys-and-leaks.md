# Deferrable keys, generated columns, and what marks give away

## A deferrable primary key
With rows 1, 2 and 3, `UPDATE … SET place = place + 1` logs 1→2, 2→3 and 3→4. A consumer that goes by Kafka key
puts row 2, and the next change removes it. One row of three is left.

- **Reorder a transaction's changes, so that all deletes come first.** The merger would have to hold a whole
  transaction, and an update would no longer be one event. Not built.
- **Treat the table as keyless (chosen).** Its index still cuts chunks.

## An array's delimiter
The text of an array does not show its delimiter, and `box` is not the only type that has another: a domain
inherits it, and an extension may choose its own. So the catalog's delimiter is part of a column's description. A
description that was saved without one still splits at commas, so that a resend has the same bytes.

## Upgrading such tables
The coordinator compares only layouts when it starts, and the log's description of a table has neither its key nor
a delimiter, so neither can join the layout. Fingerprints do the job with no new mechanism: a deferrable key now counts as no key, and
a delimiter other than a comma joins the column's identity. Just those tables no longer continue their saved
fingerprints, and are copied again. The price is a needless copy of a table with such an array in `json` or `arrow`.

## A column that is generated from an excluded one
- **Fail the table until the column is listed.** A migration that adds a search column would stop a table, and the
  relay would still have to know of the column, to keep it out of the journal. Not built.
- **Exclude it too (chosen).** The log does not say that a column is generated. The relay reads that from the catalog
  when it starts, and from each announced definition as soon as it meets it, as rows can follow in the same transaction.

A relay could not know of such a column if it was dropped while none ran; [the record of withheld columns](withheld-columns.md) closed that.

## Marks
A mark names the bounds of a chunk, and PostgreSQL gives a logical message to every reader of the log.

- **Keep the bounds in staging, and put only a hash in the mark.** Low marks and regions have bounds too, and nothing
  staged. A merger would need a fetch for each. Not built.
- **Encrypt in SQL.** Stock PostgreSQL has no cipher without `pgcrypto`, and its statement log would have the clear text. Not built.
- **Encrypt in the node, with AES-GCM under a key made from the signing secret (chosen).** The relay decrypts, so the
  journal's format is as it was. A mark's length still shows.

The store's marks stay in clear, as whoever may read its log reads every row of every table.

## Heartbeats of an idle source
Ten a second became one, once the shards have reported no change and no copy for two seconds. Going by the
source's transaction ids would have needed no reports, but two pipelines on one server would keep each other awake.
