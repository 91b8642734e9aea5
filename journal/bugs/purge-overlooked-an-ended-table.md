# `purge` overlooked a dropped table

**Found by** an independent tester (a model).

**Seen.** `customers.email` had always been excluded. The section was widened to cover `customers_old`, which had been dropped. `purge --yes` exited 0, and that topic had all its values.

**Cause.** Ended tables were looked at only if some gate was owed a purge, or no gate at all denied a listed name.

**Fix.** An ended table is also named if `schemas` shows that its records had a column which its section lists. To name every ended table of a section would have named each dropped partition for ever.

**Cost.** With exclusions, `purge` and `check` read `schemas` once more.

**Test.** `PurgeAfterMigrationsIT.aDroppedTablesTopicIsNamedThoughAnotherHasAlwaysExcludedThatName`.

**Our first fix went too far.** Another tester purged a table and then dropped it. The next `purge` named it, and cut `early` for nothing, as it went by every column that the table ever had. Only records that are left now count (`aDroppedTablesTopicIsNotNamedIfItWasPurgedBeforeItsDrop`). We saw only the tester's script fail.
