# `--wait-live` succeeded before a column was let in again

**Found by** an outside tester of the operator's tools.

**Seen.** A column was taken off `exclude_columns`. `status --wait-live` exited 0 with no node restarted, with one of two, and sometimes just after both.

**Cause.** The command described tables by the config and [the record of withheld columns](../withheld-columns.md) together, so it expected the layout that the lane still had.

**Fix.** It also waits while that record withholds a column for a name that the config no longer lists. The config alone would not do, as it does not know of renamed columns and tables.

**Cost.** One more read of the catalog. The command can take up to 5 s to notice that the exclusion has ended.

**Test.** `MovingExclusionsIT.waitLiveWaitsForAColumnThatIsNoLongerExcluded`.
