# A column that was renamed aside during an upgrade lost its exclusion (open in part)

**Found by** an outside tester of the operator's tools.

**Seen.** With the nodes stopped for the upgrade from 0.4.0, a migration ran `RENAME pan TO pan_old` and `ADD pan`. The table was copied again with every value of `pan_old`.

**Cause.** 0.4.0 kept no record of withheld columns. The first one was made from the table as it was after the migration, and so had the new column's number.

**Fix.** A node that finds an earlier release's catalog first records, for each table with a list, the columns of its last schema. A column that the schema lacks is withheld, and fails its table until it is listed,
unless it is a plain addition behind all the known ones. The log's definitions are judged too, as such a column may have been dropped again. So it does not matter whether the migration precedes the set-up script.

**Turned down.** Having the script record the numbers, which misses a migration that precedes it. Going by the log alone, whose messages give no former names.

**Cost.** A harmless column can fail its table too, if it is renamed in that stop, added beside a drop, or taken off a list. It must be listed once. The first start reads the topic of schemas.

**Still open.** If the excluded column takes a captured one's name, and another takes its own, the table has just the names that it had. The schema does not say where the excluded column stood, nor any column's number.
Only failing every table with a list at the upgrade would be safe.

**Test.** `UpgradedExclusionsTest`.
