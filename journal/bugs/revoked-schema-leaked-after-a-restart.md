# A table in a revoked schema reached the journal after a restart

**Found by** a developer, when `GrantedColumnsIT.aTableWhoseSchemaIsRevokedReachesNoTopic` failed on a busy machine. No release has the check that it concerns.

**Seen.** `USAGE` was revoked, the table failed, and the nodes were restarted. Rows that were written meanwhile were in `_journal`. A wait of 25 s before the restart showed it again.

**Cause.** The relay had recorded the columns as withheld. The coordinator's review went by `SELECT` alone, found them granted, and ended that. A relay that began above that position knew of no reason to withhold them.

**Fix.** The review keeps such a column out while its schema is closed.

**Turned down.** Counting every column in a closed schema as ungranted there. A table that is archived in such a schema would lose the changes that are still in the log.

**Cost.** None.

**Test.** `ExclusionReviewTest.aColumnThatHadNoGrantStaysOutWhileItsSchemaIsClosed` and `ColumnGrantsIT.theCoordinatorSeesThatTheSchemaIsClosed`.
