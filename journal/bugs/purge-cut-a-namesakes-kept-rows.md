# `purge` took kept rows from a shared topic

**Found by** an independent tester (a model).

**Seen.** A kept `debezium` partition excluded a column late, and was then dropped and made again. `purge --yes` exited 0, and its 200 kept rows, which held no excluded value, were gone.

**Cause.** Our own fix for [shared topics](purge-refused-every-shared-topic.md) took every record of that name below the present table's first `seq` for an old one. With no truncate, a namesake's kept rows still count there.

**Fix.** It refuses a kept `debezium` table in a shared topic, as 0.6.0 did.

**Cost.** Such a table cannot be purged even if it never had a namesake. After a new epoch the catalog could not tell.

**Left open then,** and [closed since](purge-could-not-cut-a-shared-topic.md). In a topic of the table's own, `purge` takes those rows as it did before that fix. By reading, so it does in a shared one if the namesake is not kept.
A refusal alone would leave no way to purge there, so it needs the operator's word. We had no time to build that, or a test.

**Test.** `PurgeOfSharedTopicsIT.aKeptPartitionsCleanRowsOutlastThePurgeOfItsNamesake`.
