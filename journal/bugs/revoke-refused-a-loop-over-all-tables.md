# After a `REVOKE`, a loop over all tables was refused

**Found by** an outside tester of the fixes to exclusions and grants. No release has it.

**Seen.** A superuser's transaction revoked a right on any table and then altered every table of the database. It failed at Tidemark's `tidemark_scratch_types`, with "pending trigger events".

**Cause.** Each `REVOKE` on a table queued the deferred trigger that judges grants at the commit. PostgreSQL refuses to alter, truncate or drop a table whose trigger is queued.

**Fix.** It is queued only if the transaction has touched a published table that Tidemark's role may not read whole.

**Cost.** Each `REVOKE` on a table goes through the published ones, where each transaction did so once.

**Still open.** A transaction that needs the trigger cannot alter that one table: it has altered a type, a schema's name or an extension, or a table on which the role has only some columns.
Only a table can have a deferred trigger, and an event trigger is not told in advance which table a command names. A temporary table or a held cursor would make `PREPARE TRANSACTION` fail instead.

**Test.** `ColumnGrantsIT.aRevokeFromAnotherRoleLetsALoopAlterEveryTable`. `aRevokeFromTidemarksRoleLetsALoopAlterEveryTable` is expected to fail.
