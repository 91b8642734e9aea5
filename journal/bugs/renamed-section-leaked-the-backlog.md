# Renaming a section with its table leaked the backlog

**Found by** an outside tester of the operator's tools.

**Seen.** A table was altered, updated and renamed while the nodes were down, and its section was renamed too. The updates reached the old name's topic with the excluded column.

**Cause.** The log has the old name, for which the config no longer had a list.

**Fix.** [The record of withheld columns](../withheld-columns.md) goes by relation. A relay that starts also adds what its config excludes under each table's present name, which covers a column that is new in the backlog.

**Cost.** Three queries when a relay starts.

**Test.** `MovingExclusionsIT.theBacklogStaysCleanWhenASectionIsRenamedWithItsTable`.
