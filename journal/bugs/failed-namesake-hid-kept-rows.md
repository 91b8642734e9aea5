# A namesake that never started hid a kept table's rows

**Found by** an outside tester of the client.

**Seen.** A table with `on_drop = "keep"` was dropped, and a new table of its name failed. A BillingMirror that began meanwhile had none of the kept rows, though no `truncate` had removed them.

**Cause.** A lane that goes on from a tombstone counts from nothing, so its `first_seq` lies beyond the kept rows before it has emitted its `truncate`.

**Fix.** While a namesake has not started and has emitted nothing, the client takes `first_seq` and `error` from the kept table's last report. The rows count as a retired table's, so their expiry stops no new consumer.

For other consumers, a tombstone has the `first_seq` and digest of each lane that leaves rows, and the namesake's lane reports those until it starts.

**Turned down.** A `first_seq` of 1 for every such lane. `rows` and `digest` would stay wrong, and the first records may have expired or have another format.

**Still open.** A tombstone that 0.4.0 wrote lacks those counts while it is in the catalog. They could be looked up in `schemas`, which was not tried.

**Cost.** The tombstones of kept tables have one more field.

**Test.** `SeemingLossTest.aNamesakeThatNeverStartedHidesNoKeptRows` and `KeptRowsTest.aFailedNamesakesReportsCountTheKeptRows`. `KeptRowsTest.alsoIfAnEarlierReleaseForgotTheirTable` shows what is open.
