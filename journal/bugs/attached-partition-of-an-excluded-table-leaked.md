# A partition that was attached to an excluded table leaked

**Found by** an independent tester (a model).

**Seen.** After `CREATE TABLE … (LIKE vault.cards)` and `ATTACH PARTITION`, all rows that were written to the excluded table reached the partition's topic.

**Cause.** The table was published while it was plain, and nothing looked again at a published table.

**Fix.** After an attach, or a rename of a table or schema above it, each published leaf that now has an excluded table above it is unpublished in the same command. If that fails, so does the command.

**Cost.** Such a partition fails until the config excludes it or names it, also if it had been live for years. One whose parent has an excluded name only for a moment gets a gap. Rows from before the attach were an included table's, and stay.

**Test.** `ArrivalsIT.aPartitionIsNoLongerLoggedOnceAnExcludedTableIsAboveIt`.
