# Changing `decimal_strings` sends rows to other Kafka partitions than their deletes

**Found by** an outside tester of the latest fixes. **Still open.**

**Seen.** `decimal_strings` was turned on for a `debezium` table with `partitions = 4`, whose `numeric` keys had trailing zeros. A sink that goes by the decoded number and read the topic afterwards kept 630 of 1,000 rows. The old and new keys differ in their bytes.

**Cause.** `Capture.hasher` leaves out the trailing zeros only without `decimal_strings`. This is a regression from cefbf88d.

**No fix was tried,** as it was found too late to test a change of hashes. The commit stays. [The bug that it fixed](changed-key-moved-rows-to-other-lanes.md) was a silent loss too, and concerned keys with equal bytes.

**Test.** `LanesOfKeysTest.aNumberKeepsItsLaneWhenItBecomesAString`, marked as a known issue.
