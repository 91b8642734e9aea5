# `purge` missed a table that had been renamed

**Found by** an outside tester of the operator's tools.

**Seen.** After `cards` was swapped with a new table, `pan` was excluded for `cards`. The nodes copied `cards_old` again without it, but `purge` said that no record held it.

**Cause.** `purge` went by the config's list for each present name. Nodes also apply the lists of former names.

**Fix.** It asks the catalog's record of what is withheld, as nodes do, and looks under every name that the table and the column have had.
Where such a name has passed to another table or column, all before the latest copy counts as exposed.

**Cost.** It may list history that held no such value.

**Test.** `PurgeAfterMigrationsIT`, `LaneSchemasTest`.
