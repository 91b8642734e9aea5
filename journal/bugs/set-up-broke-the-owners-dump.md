# The set-up broke a plain owner's dump unannounced

**Seen.** After a superuser had run the set-up script, `pg_dump` by the database's owner failed with "permission denied for schema". It locks every table, and Tidemark's schema has nine. Only the manual said so.

**Done.** `check` notes it, also before the set-up, and gives the option with which the dump works. The plain dump still fails.

**Not built.** The script could let the owner read that schema's tables and sequences. It takes such rights away on purpose, and what they would disclose has not been reviewed.

**Test.** `ServerChecksIT.notesBeforeAndAfterTheSetUpThatAPlainOwnersDumpNeedsAnOption`.
