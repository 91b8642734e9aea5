# A fresh copy left the rows that an earlier one had left

**Found by** an outside tester of this release's fixes for consumers that go by key.

**Seen.** Rows that a fresh `debezium` copy under 0.4.0 had left standing survived `resnapshot --fresh` after the upgrade.

**Cause.** The deletes covered only the records since the table's last fresh copy.

**Fix.** They cover the topic from its first record. A table with `on_drop = "keep"` is the exception, since its earlier rows may be a dropped namesake's, which the operator has asked to keep.

**Cost.** Once `on_drop` is set back to `"delete"`, a fresh copy deletes such a namesake's rows too.

**Test.** `SharedKeysTest.aFreshCopyDeletesWhatAnEarlierReleasesLeftStanding`.
