# A publication broke the updates of an unpublished table that could not give way (partly open)

**Found by** the author of [an earlier fix](revoked-table-broke-updates.md), by reading the code.

**Seen.** A captured table was revoked or excluded, and Tidemark's administrator lost the right to alter it. A publication with a column list was then accepted, though the table had the full identity.

**Cause.** `give_way` refused the command only for a published table.

**Fix.** It refuses it also for one that the patterns select, or that Tidemark's role has been granted.

**Cost.** That includes a selected table whose owner chose the full identity, but only while PostgreSQL would refuse its updates. DDL on such a table is refused until its identity or the publication is changed.

A table that is both left out and unreadable looks like one that Tidemark never touched. So a node that unpublishes a table notes its id in a comment, which outlasts a crash and `pg_upgrade`.

**Tried.** Noting every table that the patterns had selected. That took in tables which were never captured, and two tests failed.

**Still open.** Such a table that left under an earlier release.

**Test.** `OtherPublicationsIT`: `aClashIsRefusedIfTheTriggersMayNotAlterARevokedTable`, `aClashIsRefusedIfTheTriggersMayNotAlterAnExcludedTable`, `aClashIsRefusedIfTheTriggersMayNotAlterARevokedAndExcludedTable` and `aClashThatNoCommandBroughtIsMendedInARevokedAndExcludedTable`. `aClashThatNoCommandBroughtIsMendedInATableThatLeftUnderAnEarlierRelease` is marked.
