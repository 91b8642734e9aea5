# A column whose grant was revoked stayed in a live table's output

**Found by** a developer, while fixing [the same for a new column](ungranted-column-was-emitted.md).

**Seen.** After `REVOKE SELECT`, changes went on with the column until the table was next read.

**Cause.** Logical decoding ignores grants, and no trigger of Tidemark's fired on `REVOKE`.

**Fix.** One does now. It is not told which tables were touched, so at the commit it looks at every published table that the role may not read whole. The relay then refuses the table,
[as for a new column](granted-column-missing-from-events.md).

**Cost.** A transaction with a `REVOKE` on any table goes once through the published ones. Revoking in one transaction and granting again in the next costs a gap and a repair.

**Still open.** PostgreSQL fires no trigger when a role loses a membership or an attribute, and `DROP OWNED` and `REASSIGN OWNED` are not followed. A poll could bound the delay but not remove it, and was not built.

**Test.** `GrantedColumnsIT.aRevokedColumnReachesNoTopicUntilItIsGrantedAgain`, `ColumnGrantsIT`. For what is open, `aColumnThatGoesWithAMembershipLeavesTheLog` is expected to fail.
