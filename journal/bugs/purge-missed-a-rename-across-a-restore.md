# `purge` missed a column that was renamed aside, once the source had been restored

**Found by** a tester of [an earlier fix](purge-missed-a-column-renamed-aside.md). A developer found the variant with the restore in the same stop.

**Seen.** A column was renamed and excluded, another took its name, and the source was restored. `purge` succeeded, and the topic kept the values.

**Cause.** Suspect records were those below the start of the lane's gap. A restore's gap begins at zero, and positions of two histories cannot be compared.
After a restore from a dump the table also had a new id, so the coordinator took it for one with no records, and recorded no heirs.

**Fix.** Every schema before the one that ended the gap is suspect, whatever its position, and `early` goes by `early_seq` too. A lane that awaits its start counts as in a gap. The coordinator asks by name whether a table has records.

**Cost.** A table that is swapped in with an excluded column can get heirs too, so `purge` may list its predecessor's records or ask for a fresh copy.

**Test.** `LaneSchemasTest.alsoAfterARestoreOfTheSource` and the case after it, `PurgeAfterMigrationsIT.theValuesAreFoundIfTheMigrationCameWithARestore`.
