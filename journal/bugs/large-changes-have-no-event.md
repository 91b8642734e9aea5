# A change that PostgreSQL cannot send took all later commits with it

**Found by** a review of the manual against the guarantees, and shown by an independent tester (a model). That review also found two limits on a row's size, which [have gone](../any-row.md).

**Seen.** A value with over 1 GB of text was written while the node was stopped. None of 200 later inserts into another table had an event.

**Cause.** The server ends its stream at that row. The relay replaced its slot, which passed over the whole backlog.

**Fix.** The tail reads that one transaction again by the last spare publication, which has no tables, and so gets its DDL and marks. Then it goes on after it.
An `Unsent` mark stands wherever rows may have been. At it a lane announces a gap and awaits a repair, but follows its table still, so later changes are early events.

| option | why not |
|---|---|
| Advance the slot past the transaction, as a plain gap | It may hold DDL, so lanes would follow nothing until their start marks, which come after the backlog. |
| Start the stream again on the same connection | As far as I know `pgoutput`, its cache of publications can outlive an error. Not tried. |
| Deliver the transaction's other rows | Publications are read as they were then, so the one table cannot be left out afterwards. |

An independent tester (a model) found that one new table in 32 joined the last spare, and that its bad row then cost the slot. The tail now tries the spares from the last down, and new tables take that one last (`LargeWritesIT.alsoIfItsTableIsInTheLastSpare`).

My first version did this only where the relay reads the spares anyway, which left out PostgreSQL 14. If the spare is younger than the change, the second stream fails before 18, and the slot is replaced.

**Cost.** Two new WAL senders for each such transaction, each of which decodes from the slot's restart point. Every table is still repaired.
If the error comes before the transaction's first message, rows are left out up to the next transaction with a message, such as a heartbeat.
The slot is still replaced for other lasting errors, as a later tail might get past those and deliver other entries.

**Test.** `LargeWritesIT.aChangeThatCannotBeSentCostsOtherTablesNoEvent`, which had asked for a row of the same transaction, and now asks for earlier and later commits and the DDL.
`MergerTest.rowsThatTheSourceCouldNotSendCostARepairAndNoLaterEvent`.
