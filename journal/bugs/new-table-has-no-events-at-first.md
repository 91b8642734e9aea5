# A new table's first changes have no events (open)

**Found by** a review of the manual against the brief, and shown by an outside tester who checked a record of writers and consumers.

**Cause.** A table cannot be published before it has `REPLICA IDENTITY FULL`, or PostgreSQL would refuse its updates. Only a new partition gets both in its own transaction. The gap is announced.

**Tried and undone.** The same trigger took any included new table that Tidemark's role could read already. It passed over one that shared half of its column names with anything excluded, and
the relay held back one that its own transaction renamed or gave an excluded column's name. That gave most tables their first events, but it [let out values](new-table-let-secrets-out.md) which the missing identity had kept in.

**Turned down.** Granting in the trigger, which no operator has agreed to. Publishing a table with no grant, and leaving it to the relay to hold its rows back.

**Test.** `OpenBugsOfOutputIT.aNewTableHasEventsFromItsFirstRow`, marked as a known issue.

## What was kept

- `SET UNLOGGED`, which PostgreSQL refuses for a published table, now goes through. A trigger unpublishes the table first, with only the command's text to go by. So `ALTER TABLE` fires two more triggers (`UnloggedIT`).
- An attached table that a vacuum had emptied passed for one that never had a row. It now begins with a gap (`PartitionsIT.aTableThatAVacuumHasEmptiedIsNotNew`).
- A table that `exclude` narrowly misses gets no route (`RefusalsTest`).
