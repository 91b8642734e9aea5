# `purge` misses a table that was dropped after a gap hid a column's rename

**Found by** reading the code. **Still open.**

**Seen** only in a unit test, which builds the lane as `ExcludedColumnCheck` does for a forgotten table. Its schemas are those of a table whose `pan` became `card` within a gap, and which got a new `pan`. With `card` excluded, none of its records was exposed or suspected.

**Cause.** [Such a rename](purge-missed-a-column-renamed-aside.md) is found by the lane's gap and the column's heirs. A table that has left the reports is searched with neither, and an unpartitioned one has no [relative to tell](purge-misses-an-ended-topic.md).

**No fix was tried.**

**Test.** `FormerColumnsTest.alsoIfAGapHidTheRenameAndTheTableHasBeenForgotten`, marked as a known issue.
