# A new slot missed DDL that committed while it was being made

**Found by** an outside tester of the core.

**Seen.** A table was added to the publication while the slot's creation waited for an open transaction. Its later inserts never came, and nothing said so. That held for a first slot and for one made by hand after a loss. The tester also saw wrong rows that were marked `exact`.

**Cause.** A bug in PostgreSQL. `decode.c` ignores catalog changes and commits until the snapshot builder is at `FULL_SNAPSHOT`. The first change after that has a snapshot made, whose `xmin` an older transaction can hold below the ignored DDL, so the DDL counts as aborted. `snapbuild.c` keeps that snapshot until the next catalog change commits. Each new WAL sender repeats this until `restart_lsn` moves.

**Fix.** A new slot gets a floor (`SlotFloor`). The relay commits a catalog change, by making and removing a large object. It waits until the transactions then open have ended, and stores the log's end in the source. It starts replication there, so the server decodes no transaction that has the old snapshot. Requests from below the floor are logged again. The set-up script gives the slot of an earlier release its own position as the floor, so an upgrade makes no gap.

**Turned down,** from reading PostgreSQL's source:

- To wait only before the catalog change. A transaction that begins during the wait still gets the old snapshot.
- To advance the slot in place of storing the floor. A crash takes that back, and a second floor would be a gap.
- To wait until `restart_lsn` has moved. Before version 16 that takes a checkpoint, or the records that the server logs every 15 s.

**Cost.** A new slot waits for open transactions once more. The schema has three more sequences. If 0.4.0 made its slot just before the upgrade, the log up to the upgrade is read as 0.4.0 would have read it.

**Test.** `NewSlotIT`. All five cases failed without the fix on PostgreSQL 18, and pass with it on 14, 17 and 18.
