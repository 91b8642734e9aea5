# After a dump and restore, exclusions went to other tables

**Found by** an outside tester of restores, and by one of the operator's tools.

**Seen.** In three ways. Tables with no section came without a column, marked `exact`, and `verify` passed. A renamed table and a held-back backup were emitted with their secrets. An innocent table failed for good.

**Cause.** The catalog's routes kept the old database's relation ids, which a restored dump gives to other tables. They passed for former names, and for proof that a table had been admitted.

**Fix.** When the catalog is bound to another history, routes lose their ids, and [the record of withheld columns](../withheld-columns.md) is found by the names of the table and its columns. Both happen where the
catalog's log is folded, but [not for a restore that an earlier release followed](upgrade-after-a-restore-lost-every-change.md). The coordinator waits while its database is not the bound one.

**Cost.** The catalog's format is version 4. After a physical restore too, a table with no section fails if its columns have changed and a section excludes one of their names.

**Test.** `MovingExclusionsIT.exclusionsGoByNameIntoADatabaseWhoseTablesHaveEachOthersIds`, `CatalogStateTest`.
