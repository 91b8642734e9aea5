# A column that was renamed aside during an upgrade lost its exclusion (open in part)

**Found by** an outside tester of the operator's tools.

**Seen.** With the nodes stopped for the upgrade from 0.4.0, a migration ran `RENAME pan TO pan_old` and `ADD pan`. The table was copied again with every value of `pan_old`.

**Cause.** 0.4.0 kept no record of withheld columns. The first one was made from the table as it was after the migration, and so had the new column's number.

**Fix.** A node that finds an earlier release's catalog first records, for each table with a list, the columns of its last schema. A column that the schema lacks is withheld, and fails its table until it is listed,
unless it is a plain addition behind all the known ones. The log's definitions are judged too, as such a column may have been dropped again. So it does not matter whether the migration precedes the set-up script.

**Turned down.** Having the script record the numbers, which misses a migration that precedes it. Going by the log alone, whose messages give no former names.

**Cost.** A harmless column can fail its table too, if it is renamed in that stop, added beside a drop, or taken off a list. It must be listed once. The first start reads the topic of schemas.

**A second fix.** If the excluded column takes a captured one's name, and another takes its own, the table has just the names that it had. But both catalog rows were then written by a transaction that is no older than the slot's `catalog_xmin`.
At the first look, a captured column with such a row is a suspect if a listed one has such a row too, or is missing. So a table also fails if a captured and an excluded column were both added or altered harmlessly in that stop, or just before it.

**Still open.** The same migration, if the slot is lost or the source is upgraded or restored in that stop too. Names cannot show it: `id, note, pan` is what an untouched table has, and the schema gives neither the excluded column's place nor any number.
Only failing tables with a list on no evidence would be safe.

**Test.** `UpgradedExclusionsTest` and `ColumnLookupIT`. `oneThatTakesTheNameOfACapturedColumnStaysOut` is marked, and shows what is open.

**Since 0.8.0** the command refuses a table with a list if the source has no slot, or is another database (`GatesFromExclusionsTest.aSourceThatHasLostItsLogIsRefusedAsItCouldHideARename`).
A slot that is lost between the command and the first new node is not seen. There only the question that `--yes` answers stands in the way.
