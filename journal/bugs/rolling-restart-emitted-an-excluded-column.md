# DDL in a rolling restart put an excluded column into the table's topic

**Found by** an outside tester of the operator's tools.

**Seen.** A new config included a table and excluded a column of it. While the relay's node was still old, `SET (fillfactor = 90)` brought the column into the output, with `exact` records that made counts negative.

**Cause.** The relay described the table by its own config, and the lane adopted that shape.

**Fix.** As for [a column that was no longer excluded](unexcluded-column-never-copied.md).

**Cost.** See [the record of withheld columns](../withheld-columns.md).

**Test.** `MixedConfigsIT`, `MergerTest.aRelayCannotBringInAColumnThatTheLaneLeavesOut`.
