# A plain `pg_dump` by the database's owner needed an option

**Found by** an independent tester (a model). [The first answer](set-up-broke-the-owners-dump.md) was only a note in `check`.

**Cause.** `pg_dump` locks and reads every table and sequence, and only Tidemark's role could use its schema.

**Fix.** `pg_database_owner` may use the schema, and read its tables and sequences. They hold positions, patterns and encrypted requests. The secret is in a materialized view, which a dump does not read, and no function is granted.

**Turned down.** Granting that to every role. Whoever may use a schema can hold locks on its tables with `PREPARE`, and so keep operators' requests waiting. The owner can drop the whole database in any case.

**Cost.** The owner now sees those tables in `information_schema`. Another role that makes backups still needs the manual's option.

**Test.** `StrayGrantsIT.theDatabasesOwnerMayReadAllThatADumpDoesButNotTheSecret`, which replaces `ServerChecksIT.notesBeforeAndAfterTheSetUpThatAPlainOwnersDumpNeedsAnOption`.
