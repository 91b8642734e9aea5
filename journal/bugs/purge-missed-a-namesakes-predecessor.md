# `purge` passed over a dropped table whose name another had taken

**Found by** an independent tester (a model), by reading, for a namesake that got more partitions. A test showed it with and without those.

**Seen.** `purge --yes` did not name the topic, which still had the dropped table's values.

**Cause.** Lanes that went on were left to their own cut, though the namesake was owed none.

**Fix.** If several tables have had a name that is owed no cut, its topic is named while it has records from before the present copy.
A first attempt compared the relations of the two placements, and changed nothing: the catalog keeps them by name.

**Cost.** Such a topic needs `--keep`, as any other that has an ended table's records does.

**Test.** `PurgeAfterMigrationsIT.aDroppedTablesTopicIsNamedThoughANamesakeHasWidenedIt` and `aDroppedTablesTopicIsNamedThoughANamesakeHasOnlyTakenItsLanes`.
