# `purge` took kept rows from a shared topic

**Found by** an independent tester (a model).

**Seen.** A kept `debezium` partition excluded a column late, and was then dropped and made again. `purge --yes` exited 0, and its 200 kept rows, which held no excluded value, were gone.

**Cause.** Our own fix for [shared topics](purge-refused-every-shared-topic.md) took every record of that name below the present table's first `seq` for an old one. With no truncate, a namesake's kept rows still count there.

**Fix.** It refuses a kept `debezium` table in a shared topic, as 0.6.0 did.

**Cost.** Such a table cannot be purged even if it never had a namesake. After a new epoch the catalog could not tell.

**Test.** `PurgeOfSharedTopicsIT.aKeptPartitionsCleanRowsOutlastThePurgeOfItsNamesake`.
