# The restore of one schema failed

**Found by** an independent tester (a model), on 0.6.0.

**Seen.** `pg_restore --schema --single-transaction` stopped with "already member of publication", and restored none of 80 tables.

**Cause.** The dump adds each table to the publication that had it. The trigger had already put the restored table there.

**Fix.** If the administrator's statement is exactly that command, the table leaves the publication just before, unannounced (restores.sql).

**Tried.** Nothing else was built. Nodes that move tables to the main publication would not help while none runs, nor on PostgreSQL 14, which uses no spares.

**Still open.** A dump that is sent to the server as one string fails as before.

**Test.** `UnlockedArrivalsIT.aRestoreMayAddATableToThePublicationThatHasIt`.
