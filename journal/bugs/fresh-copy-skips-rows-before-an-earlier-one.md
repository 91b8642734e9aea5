# A fresh copy leaves the rows that an earlier one left (open)

**Found by** an outside tester of this release's fixes for consumers that go by key.

**Seen.** Rows that a fresh `debezium` copy under 0.4.0 had left standing survived `resnapshot --fresh` after the upgrade.

**Cause.** The deletes cover only the records since the table's last fresh copy.

**Tried.** Nothing in code. Beginning at the first record would also delete the rows that `on_drop = "keep"` left of an earlier table of that name, and the lane cannot tell the two apart.

**Test.** `SharedKeysTest.aFreshCopyDeletesWhatAnEarlierReleasesLeftStanding`.
