# A fresh copy reports fewer than no rows

**Found by** an independent tester (a model), in 0.6.0 too.

**Seen.** During `resnapshot --fresh` of a keyed `debezium` table, `status` and the reports had -124,255 rows. The records were right.

**Cause.** The lane counts from the fresh copy's first `seq`, and its first records delete the earlier rows.

**Fix.** Those deletes are of rows that the lane has stopped counting, so they leave its digest empty. That is also what the lane reports before the first of them and after the last.
Moving `first_seq` past each chunk would have kept the sum exact, but a debt whose deletes were parked is recognised by that `first_seq`.

**Cost.** None.

**Test.** `FreshCopyReportsTest`.
