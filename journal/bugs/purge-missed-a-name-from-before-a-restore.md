# `purge` missed the topic of a name that a table had before a restore

**Found by** an outside tester of the operator's tools.

**Seen.** A table was renamed, the source was restored from a dump, and a column was excluded. `purge` and `check` found nothing left, while the former name's topic had every value.

**Cause.** Only the relation's id linked a table's names, and the catalog forgets ids in a new history.

**Fix.** Before it forgets them, the catalog keeps each group of names that shared an id. `purge` and `check` follow those groups back from the present name.

**Cost.** The catalog's snapshot has those groups. After a swap and a restore, the other table's topic is searched too.

**Test.** `PurgeAfterMigrationsIT.aFormerNameIsStillKnownAfterARestore`.
