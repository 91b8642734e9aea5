# Making `pg_walinspect` opened the whole server's log to an application

**Found by** an independent tester (a model), who read the extension's script and then showed it on real processes.

**Seen.** The administrator had default privileges on functions for the role `app`. After a copy by page had begun, `app` read a row of a database to which it could not connect.

**Cause.** The extension revokes its functions only from `PUBLIC`. The set-up undid default privileges only on the schema and the secret, and relied on the schema to hide the rest.
Large objects are in no schema either, and PostgreSQL 18 has default privileges for them, which would have let a role write receipts.

**Fix.** One query, in `StrayGrants`, lists every needless grant on any of Tidemark's objects. `check` reports it, the script revokes it, and so does each place that makes an object later, in the same transaction.
The objects' version rose, so no node starts on an installation of 0.8.0 until the script has mended it.

A plain `REVOKE` leaves the role in `pg_init_privs`, from which dumps would name it even after it was dropped. So each function leaves the extension for the revoke, and joins it again.

**Turned down.** Revoking on any `pg_walinspect`: an operator may have made it for a monitor. Tidemark's is the one in `pg_catalog`, and another gets a note.

**Cost.** A grant of the operator's own on Tidemark's objects makes `check` exit 1, and lasts only until the script runs.

**Test.** `StrayGrantsIT`, whose first test drops a role that had every default privilege, which PostgreSQL refuses if any object of any kind names it. `InstallationUpgradeIT.theScriptClosesTheLogThatAnEarlierReleaseOpenedByDefaultPrivileges`.
