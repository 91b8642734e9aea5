# A fresh copy reports fewer than no rows

**Found by** an independent tester (a model), in 0.6.0 too. **It is open**.

**Seen.** During `resnapshot --fresh` of a keyed `debezium` table, `status` and the reports had -124,255 rows. The records were right.

**Cause.** The lane counts from the fresh copy's first `seq`, and its first records delete the earlier rows.

**Fix.** None, for lack of time.

**Cost.** None.

**Test.** `FreshCopyReportsTest` is marked.
