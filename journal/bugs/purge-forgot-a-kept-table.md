# `purge` forgot a kept table's excluded values

**Found by** an independent tester (a model).

**Seen.** `purge --yes` said that no record held an excluded column, while all did. A later run said the same.

**Cause.** A kept table's old rows stand until its new copy is stored, so there was nothing to cut yet. `purge` took that for done, and cleared the gate's note of what it was owed.

**Fix.** It refuses while a lane is replacing its rows.

**Cost.** Such a table can be purged only once it is live.

**Test.** `PurgeAfterMigrationsIT.aKeptTableIsPurgedOnlyAfterItsNewCopyAndNoTopicInUseIsToBeDeleted`.
