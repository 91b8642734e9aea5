# `purge` missed a column that only `early` had

**Found by** an independent tester (a model).

**Seen.** Under `on_schema_change = "stop"` a table gained a column, got rows and was dropped. The column was then listed. `purge --yes` exited 0, and `early` kept the values.

**Cause.** It asked the schemas only for the columns of the table's own topic.

**Fix.** It takes those of early records too.

**Cost.** None.

**Test.** `PurgeOfRemainsIT.aDroppedTablesEarlyRecordsAndBlobsGoOnceItsTopicHas`.
