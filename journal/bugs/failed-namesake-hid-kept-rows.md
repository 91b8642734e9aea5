# A namesake that never started hid a kept table's rows

**Found by** an outside tester of the client.

**Seen.** A table with `on_drop = "keep"` was dropped, and a new table of its name failed. A BillingMirror that began meanwhile had none of the kept rows, though no `truncate` had removed them.

**Cause.** A lane that goes on from a tombstone counts from nothing, so its `first_seq` lies beyond the kept rows before it has emitted its `truncate`.

**Fix.** While a namesake has not started and has emitted nothing, the client takes `first_seq` and `error` from the kept table's last report. The rows count as a retired table's, so their expiry stops no new consumer.

**Still open.** The reports themselves still leave the kept rows out, which the client of 0.4.0 follows. To count them, tombstones and checkpoints would need each lane's `first_seq` and digest. That was not tried.

**Cost.** None.

**Test.** `SeemingLossTest.aNamesakeThatNeverStartedHidesNoKeptRows`. `KeptRowsTest.aFailedNamesakesReportsCountTheKeptRows` shows what is open.
