# A table that was swapped back lost its exclusions

**Found by** an outside tester of the operator's tools.

**Seen.** Two tables traded names twice. After the second swap, the excluded values were in the spare's topic.

**Cause.** Only the names from before a relation first had its present one counted as former ones.

**Fix.** [The record of withheld columns](../withheld-columns.md) has every name. A list that the new name had already no longer replaces the former ones either, as it was not written for this table.

At first a table also had to have every column on a former name's list. The random test, with seed 3 and 14 rounds, showed two tables failed by a list that had been edited for another.

**Cost.** To drop a former name's list, the section of the present name must be edited after the rename.

**Test.** `MovingExclusionsIT.aTableThatIsSwappedBackKeepsItsExclusions`, `ExclusionReviewTest`.
