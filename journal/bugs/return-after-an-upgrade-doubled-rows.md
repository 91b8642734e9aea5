# A partition that was detached under 0.6.0 doubled its rows at its return

**Found by** reading, with [the first fix](returning-table-doubles-kept-rows.md).

**Seen.** On real processes, two kept `debezium` partitions were detached under 0.6.0, lost five rows each, and were attached after the upgrade. A sink had 195 rows for 95 without a key, and 100 with one. With the fix both had 95.

**Cause.** Only a shard's note told a return from a namesake, and 0.6.0 wrote none.

**Fix.** The catalog shows that the relation has had a placement in this topic. The coordinator then looks up that one's last reports, and puts their stretches into the start mark (`FormerRows`).
A lane heeds them only at its first start, and only if it has no note, so no row is deleted twice. That also covers a note that 2,000 later ones have displaced.

We first wrote a step of `upgrade`. It would never have run, as 0.6.0 has the present version of the state.

**Cost.** The coordinator reads the `schemas` topic once for each batch of starts with such a table. A start mark has one more field.

**Left.** With no note, rows still double if the table has been in the topic under several names, if a namesake took its lane before it had a last report, or if a failover undoes its drop.
In the first case a lane that has left no report may have deleted the rows, and a second delete of a row with no key would take another.

**Tests.** `FormerRowsTest` and `ReturnsTest.soDoesOneThatHasLeftUnderAnEarlierRelease`. `ReturnsTest.soDoesOneWhoseDropIsUndoneAfterItsNoteHasGone` shows what is left.
