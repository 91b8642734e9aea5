# A table that went before its start stopped consumers of rows

**Found by** an independent tester (a model).

**Seen.** A mirror that had been down ended at each start with "Kafka no longer holds the records 1 to 20000000000", after a partition was detached and dropped, or a table came and went in a later epoch.

**Cause.** Such a lane's last report has its base as `seq`, and 1 as `first_seq`. The truncate that would explain the jump comes only at a start.

**Fix.** In the client, as those reports stay in `schemas`. No seq counts as lower than `base_seq`. An unstarted lane's jump is no loss if the consumer has all records of the last table that was started there.

**Cost.** In the second case the client searches the partition once, for some seconds, before it goes on.

**Test.** `UnstartedTableTest`, which also loses a namesake's kept rows and expects the error.
