# On the store, DDL and a bulk write in one transaction ended every node

**Found by** an independent tester of load (a model).

**Seen.** One transaction added a column and filled it in 600,000 rows. Two nodes of 256 MB ran out of memory in turn, again after each start.

**Cause.** What follows a definition must wait for the commit, at which the gates are stored. `Forwarder` kept it in a list with no limit.

**Fix.** It waits in `HeldEvents`, which keeps 2 MiB in memory and the rest on disk.

**Cost.** Such a transaction is written to the relay's disk once.

**Test.** `StoreSourceTest.theRowsOfAMigrationWaitOnDisk`.
