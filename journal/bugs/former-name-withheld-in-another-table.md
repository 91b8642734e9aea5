# An excluded column's former name is withheld in an unrelated table

**Open.**

**Found by** an outside tester of a fix to `purge`.

**Seen.** In one stop, two tables got `RENAME pan TO raw; ADD pan` and excluded `raw`. One was renamed first. The other went live without its new `pan`, and `status --wait-live` succeeded.

**Cause,** as read in the code. The relay learns the present columns, and then meets the table's rename in the log, where the excluded column is still `pan`.
It records that name as an alias of `raw`, and `ExclusionRules.aliases` applies it to every table that lists `raw`.

**Tried.** Applying aliases only to tables that have no route yet. The unit tests of exclusions gave the same results with it, and the marked test has no routes, so they showed nothing about its safety.
It was not run on real processes, and was dropped: a captured copy that has the values under the alias would emit them.

Counting only later names as aliases was turned down too, as a copy that was made before the rename has the values under the earlier one. A safe fix must know that this table's `pan` is newer than its own `raw`, and no copy of it.

**Test.** `ExclusionReviewTest.aNewColumnIsCapturedThoughAnotherTablesExcludedOneHadItsName`, which is marked `@KnownIssue`.
