# A new enum label cost events and a new copy

**Found by** an outside tester of the core, in two ways.

**Seen.** `ADD VALUE` committed during a scan, and then a reader joined that scan. The copy started over, and 70 of 4,358 inserts had no event.
In the other case a migration of the table was open while `ADD VALUE` committed. `schemas` lacked the label from then on, and the next `TRUNCATE` lost 42 of 300 events. Both gaps were announced.

**Cause.** A reader demanded exactly the lane's labels, and the merger took any difference for hidden DDL. But a shared snapshot can be older than a label.
And `ALTER TABLE` is described when it runs, so its definition can be older than a label that was committed first.

**Fix.** A reader accepts a snapshot that only lacks labels. The merger keeps the labels that a harmless change's definition lacks, as an enum never loses one.
If a reader still finds further labels, the table is started again with them, and its events go on meanwhile.

**Turned down.** Reading on with labels that the lane does not know. A chunk's bound could then have no place in the column's order.

**Cost.** A flag in one mark.

If the open migration adds the column, the lane has no labels to keep, and [a fingerprint brings them](new-column-lacks-a-label.md).

**Tests.** `OverlappingDdlIT.aReaderJoinsAScanThatIsOlderThanANewLabel` and `aReaderTellsANewLabelFromOtherChanges`; `ConsumerFactsTest.anOlderDefinitionTakesNoLabelOutOfTheSchema` and `aLabelThatOnlyAReaderKnowsCostsNoEvent`.
