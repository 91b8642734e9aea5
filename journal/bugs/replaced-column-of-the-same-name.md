# A new column is taken for the excluded one whose name it has

**Open.** Found by an outside tester of exclusions.

**Seen.** In one stop, a table got `DROP pan, ADD pan text`, and `pan` left `exclude_columns`. The next insert had no event, and lay in an announced gap.

**Cause.** By the code, `Shape.reveals` goes by the name, so the lane holds back a column that the command has made. The relay sends it as a plain one, which the lane cannot explain. No fix was tried.

**Test.** `EditedExclusionsTest.norIsOneThatTakesItsName`, marked as a known issue.
