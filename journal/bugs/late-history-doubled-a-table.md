# A late consumer of history archived a table twice

**Found by** an independent tester (a model), on real processes with no fault.

**Seen.** A table was renamed, copied again, never written to, and later went as `incomplete`. A consumer that was running had its 1,000 rows, and a late one 2,000.

**Cause.** The late one never got `LIVE`, so it kept the rows that it held. It could learn that a copy was whole only from an `exact` record in each lane, and a copy can end with no record.
And if the new name was whole before the old one gave up its rows, nothing repeated the `LIVE`.

**Fix.** A lane in `json` or `arrow` writes a record with `live` to `schemas` whenever a copy or a repair ends. The client takes those in the order of the log. It also repeats `LIVE` at once when rows are taken back whose table is whole elsewhere.

**Turned down.** Taking one lane's `exact` record for all: the last chunk may have no rows in any. A new kind of record in the table's topic: every consumer would have to know it.

**Cost.** One more record in `schemas` for each lane at each copy or repair. Copies that an earlier release has ended have none, so a late consumer can still hold their rows.

**Tests.** `HistoryTest.heldRowsGoAtACopyThatEndsWithNoRecordThoughItsTableLaterGoesIncomplete` and the three after it, and `RemovalsTest.theSchemasTellWhereACopyOrARepairWithNoRecordsEndsUnlessItIsInDebezium`.
