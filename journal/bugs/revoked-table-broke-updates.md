# A publication broke the updates of a table that was no longer captured

**Found by** an outside tester of the fixes. 0.4.0 has the same code.

**Seen.** `SELECT` on a captured table was revoked from Tidemark's role. Someone then published the table with a column list, and PostgreSQL refused its updates.

**Cause.** The table had kept the `REPLICA IDENTITY FULL` that the set-up script gave it. The trigger gave way only for a table that was published or readable, and this one was neither.
An excluded table was in the same state if Tidemark logged in as a superuser.

**Fix.** When a command concerns the table or the conflicting publication, any table gives way. With no command, as after `pg_upgrade`, those that the patterns select now do too.

**Turned down.** A record of the tables that Tidemark has altered, which would lack those of earlier releases. Taking the identity back at the revoke, which needs an exclusive lock.

**Cost.** A table that Tidemark never captured can lose a full identity that its owner chose, with a warning, but only while PostgreSQL would refuse its updates.

**Not covered.** See [the tables that could not give way](unpublished-table-could-not-give-way.md).

**Test.** `OtherPublicationsIT.aTableThatWasRevokedAndExcludedSinceGivesWayToALaterClash` and the test after it.
