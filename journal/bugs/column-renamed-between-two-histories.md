# A column that was renamed aside during `pg_upgrade` lost its exclusion

**Found by** an outside tester of the operator's tools.

**Seen.** With the nodes stopped for the upgrade, a migration ran `RENAME pan TO pan_old` and `ADD pan`. Then `pan_old` was emitted.

**Cause.** In a new history of the source, withheld columns were found by name alone, and the new `pan` passed for the old.

**Fix.** The record of withheld columns has the table's column names in order. A renamed column keeps its place, and a new one comes last. So a column that has changed sides with an excluded name, or is new and stands before it, is withheld, and its table fails until that column is listed.

**Turned down.** Going by column numbers, which a dump closes up. Failing at any change of columns, which would stop a table for a plain `ADD COLUMN`.

**Cost.** A harmless column fails its table too if it stands before an excluded one and was renamed in that window, or comes back with an older backup. It must be listed once, and can then be taken off the list.

**Test.** `MovingExclusionsIT.aColumnThatIsRenamedAsideWhileTheSourceIsReplacedFailsItsTable`, `ExclusionReviewTest`.
