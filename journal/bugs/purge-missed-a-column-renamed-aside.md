# `purge` missed a column whose old name another had taken

**Found by** an outside tester of the operator's tools.

**Seen.** With the nodes down, `pan` was renamed to `pan_raw`, a new `pan` was added, and `pan_raw` was excluded. `purge` said that no record held an excluded column, and the topic had all its values.

**Cause.** No schema ever named `pan_raw`, and a column counted as lost only if the latest schema lacked its name. If the table had been written to in the stop, its lane was in a
[gap](excluding-a-column-loses-events.md) during the migration, so no schema showed the loss at all.

**Fix.** A loss between any two schemas counts, in the topic or in `early`. For the gap, the coordinator records the columns behind one that it first sees when that is withheld and the table has records.
Records with one of those names from before the gap are suspect. Where a repair has built on suspect rows, `purge` exits 1 and asks for `resnapshot --fresh`.

**Turned down.** Suspecting every table with a gap and an excluded column needs no record, but would stop `purge` for tables that have always excluded theirs.

It still missed the column [after a restore](purge-missed-a-rename-across-a-restore.md) and [after an upgrade](purge-missed-a-rename-in-an-upgrade.md).

**Cost.** One optional field in the record of withheld columns. `purge` and `check` also list a column that was dropped and added again. A table with such a record needs another fresh copy for `purge` after each later gap.

**Test.** Three cases in `LaneSchemasTest`, `ExclusionReviewTest.onlyAColumnThatIsFirstSeenWhenItIsWithheldHasHeirs`, `PurgeAfterMigrationsIT.theValuesAreFoundIfAnotherColumnTookTheirNameInTheSameStop`.
