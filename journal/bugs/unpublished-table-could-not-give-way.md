# A publication broke the updates of an unpublished table that could not give way (partly open)

**Found by** the author of [an earlier fix](revoked-table-broke-updates.md), by reading the code.

**Seen.** A captured table was revoked or excluded, and Tidemark's administrator lost the right to alter it. A publication with a column list was then accepted, though the table had the full identity.

**Cause.** `give_way` refused the command only for a published table.

**Fix.** It refuses it also for one that the patterns select, or that Tidemark's role has been granted.

**Cost.** That includes a selected table whose owner chose the full identity, but only while PostgreSQL would refuse its updates. DDL on such a table is refused until its identity or the publication is changed.

**Still open.** A table that is both left out and unreadable, if the administrator may not alter it or `pg_upgrade` brings the conflict. In the catalog it is the same as a table that Tidemark never touched.
To cover it would be to refuse others' DDL, and to alter their tables when a node starts. A record of altered tables would lack those of earlier releases, and was not built.

**Test.** `OtherPublicationsIT.soItIsIfTheTableWasRevoked` and `orExcluded`. `orBoth` and `soItIsInOneThatIsExcludedToo` are marked.
