# `purge` misses a topic that ended before the column was renamed (open)

**Found by** an outside tester of the latest fixes.

**Seen.** A table was renamed and a partition dropped. Later `pan` became `card_no`, and was excluded. `purge --yes` succeeded, and both ended topics kept all 100 values.

**Cause.** `ExcludedColumnCheck` seeks the names that are listed or withheld. An old name is otherwise found where a lane's schemas lose it, and an ended lane's never do.

**Not tried,** for lack of time: seeking the names that a table's present lanes have lost in its ended lanes too.

**Test.** `PurgeAfterMigrationsIT.soAreTheyInATopicThatEndedBeforeTheColumnWasRenamed`.
