# The first new partition after a restart delays every table (open)

**Found by** an outside tester of the latest fixes.

**Seen.** On a crowded machine, lag rose from 2.4 s to 6.9 and 5.7 s with 64 shards, and from 0.3 to 2.0 s with 8.

**Cause.** [A fix](catalog-went-back-with-its-receipts.md) has each process search the journal, `progress` and `schemas` before it first places a table. The relay places new partitions, so it stands still for that search.

**Not tried.** Leaving the search to the coordinator. The relay could then give a lost table's name a second placement. The fix was kept, since its bug gave wrong rows and this one costs only time.

**Test.** `FirstPlacementIT.itDoesNotWaitForAShardsBacklog`.
