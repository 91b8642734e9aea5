# A fresh copy left the rows that an earlier one had left

**Found by** an outside tester of this release's fixes for consumers that go by key.

**Seen.** Rows that a fresh `debezium` copy under 0.4.0 had left standing survived `resnapshot --fresh` after the upgrade.

**Cause.** The deletes covered only the records since the table's last fresh copy.

**Fix.** They cover the topic from its first record. A table with `on_drop = "keep"` is the exception, since its earlier rows may be a dropped namesake's, which the operator has asked to keep.

**Failed first.** The read then met records of former columns. The decoder kept the cells of one that it gave up on, and put them before the next row's, which ended every node or deleted a row that never was.
And a delete that could not be decoded was passed over, so its row was deleted again. A tester of the fix found these. The decoder now begins each record afresh, and such a record ends its key's row.

**Cost.** Once `on_drop` is set back to `"delete"`, a fresh copy deletes such a namesake's rows too.

**Tests.** `SharedKeysTest.aFreshCopyDeletesWhatAnEarlierReleasesLeftStanding`, `FreshCopyIT.recordsOfFormerColumnsNeitherStopItNorBringADeleteTwice`.
