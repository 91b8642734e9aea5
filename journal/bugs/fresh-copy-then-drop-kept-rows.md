# A fresh copy near a drop left rows standing under `exact`

**Found by** an outside tester who checked a record of writers and consumers.

**Seen.** A `debezium` table with no key got `resnapshot --fresh`, and was dropped before its copy had emitted a row. A later table of that name claimed `exact` on top of the 100 old rows, with no `fresh_seq`.
And `resnapshot --fresh --all` just after a drop cancelled the table's deletes. It retired with no rows in its report and hundreds in its topic.

**Cause.** A fresh copy gives up the count of a table's rows, and the tombstone went by that count. Without a key, nothing else tells which rows to delete.

**Fix.** The tombstone [counts `fresh_seq`](forgotten-debezium-table-kept-its-rows.md) too. A fresh copy leaves a keyless lane alone while its table has left the name or its rows are being deleted, as any table that follows is copied whole.
Where it does give up rows, `schemas` says so at once. That used to wait for a start, which a dropped or renamed table never gets.

**Still so.** If the drop comes after the command, or lies in a gap, the old rows stay, as after any fresh copy of a table with no key.

**Cost.** If those deletes then fail for want of old records, the command is needed a second time.

**Test.** `FreshCopyAndDropTest`. The tester's script was rerun with `REPLICA IDENTITY FULL` on the second table, as a plain new table no longer gets that by itself.
