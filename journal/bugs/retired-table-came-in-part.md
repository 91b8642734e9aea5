# A retired table with several lanes came in part

**Found by** an outside tester of the client.

**Seen.** One of three partitions of a kept table had lost its records. A new BillingMirror held 210 of 300 rows, and printed that none was delivered.

**Cause.** Each lane decided by itself to go without its rows.

**Fix.** One lane's loss decides for all lanes that were retired with it. In a shared topic the loss may show only after other lanes have delivered rows, so those get a `truncate`.

A lane whose shard reports the retirement only later gets its `truncate` at the next cut after that report.

**Cost.** That `truncate` is no record of the topic, and has the lane's last `seq`.

**Test.** `SeemingLossTest.aRetiredTablesRowsComeWholeOrNotAtAllFromSeveralLanes`.
`aRetiredTablesRowsComeWholeOrNotAtAllWhileOneShardHasYetToReportTheRetirement` has the late report.
