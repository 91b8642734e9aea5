# `purge` advised deleting the topics of live tables

**Found by** an independent tester (a model).

**Seen.** After a table had got more partitions, or a partition had been dropped from its root's topic, `purge` said to delete those topics.

**Cause.** It named the topic of every placement that had ended, whoever else wrote there.

**Fix.** A placement whose table goes on in the same partitions is purged with that table. Any other topic that is in use gets its own message, which offers no deletion.

**Cost.** None.

**Test.** `PurgeAfterMigrationsIT.aKeptTableIsPurgedOnlyAfterItsNewCopyAndNoTopicInUseIsToBeDeleted`.
