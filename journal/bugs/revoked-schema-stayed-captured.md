# A table stayed captured after its schema was revoked

**Found by** a review of the fix for revoked columns.

**Seen.** After `REVOKE USAGE ON SCHEMA`, Tidemark's role could not read a live table, yet its changes were still passed on, with no error.

**Cause.** Only a start and a read asked for that right. The event trigger and the coordinator's look went by `SELECT` alone.

**Fix.** A table's description counts all its columns as ungranted while the role may not use its schema. The trigger also heeds a `REVOKE` on a schema, and the coordinator notices a right that goes with a membership, as late as it does for a column.
The table fails, and is repaired once the right is back.

**Left out.** A table that the same transaction has moved to such a schema. Its changes up to the move are owed under its former name.

**Cost.** A `REVOKE` on a schema now takes the same look at the published tables as one on a table. One that shuts the role out describes each published table there. Neither was timed.

**Test.** `ColumnGrantsIT.aTableLeavesTheLogWithTheUseOfItsSchema` and `GrantedColumnsIT.aTableWhoseSchemaIsRevokedReachesNoTopic`.
