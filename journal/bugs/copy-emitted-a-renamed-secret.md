# A new partition or a copy emitted an excluded column under its new name

**Found by** an outside tester of the fixes to DDL and exclusions.

**Seen.** An excluded column was renamed aside. A partition that was made or attached later emitted it, and so did a copy that took its table's name. A developer then showed the same
for a backup with only the new name, and for a copy of a table that had a list from a former name.

**Cause.** [The record of withheld columns](../withheld-columns.md) follows a rename within one relation, and these relations were born after it. A namesake's record was handed on, but was not found once that table had been renamed.

**Fix.** A name that an excluded column has in any record is excluded wherever the old name is, and holds back a new table that has no section. That is worked out at each use, so it does not matter whether the coordinator or
the relay meets the new table first. Before it judges a table with no list, the coordinator looks for renames itself. A namesake's record is also found by its former names.

**Turned down.** Handing names on only when a table's record is first made loses them if the coordinator is ahead of the relay. Handing them on only within a section misses a shadow table that has its own.

**Cost.** Another table that lists the same old name loses a column that has the new name. If a column is renamed twice and a new one takes the name in between, a copy can withhold that one too, and fails once the first name leaves the list.

**Cannot be known.** A column that is renamed in a copy before Tidemark has seen that copy. To Tidemark those are values in a column of another name, which [are captured](../../docs/configuration.md#excluded-columns), as in every release.

**Test.** `MovingExclusionsIT`: `aRenamedColumnStaysOutOfNewPartitionsAndOfACopyThatTakesItsTablesName` and the two after it. `RandomExclusionsIT` now draws partitions and copies.
