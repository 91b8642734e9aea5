# A column whose grant was revoked stayed in a live table's output

**Found by** a developer, while fixing [the same for a new column](ungranted-column-was-emitted.md).

**Seen.** After `REVOKE SELECT`, changes went on with the column until the table was next read.

**Cause.** Logical decoding ignores grants, and no trigger of Tidemark's fired on `REVOKE`.

**Fix.** One does now. It is not told which tables were touched, so at the commit it looks at every published table that the role may not read whole. The relay then refuses the table,
[as for a new column](granted-column-missing-from-events.md).

**Cost.** A transaction with a `REVOKE` on any table goes once through the published ones. Revoking in one transaction and granting again in the next costs a gap and a repair.

**Rights that go unannounced.** PostgreSQL fires no trigger when a role loses a membership or an attribute, and `DROP OWNED` and `REASSIGN OWNED` are not followed. Such a column stayed for good.
The coordinator now asks for rights as it goes round for fingerprints, and logs what it finds. A relay that starts asks too, and leaves the column out of its whole backlog, so the gap can begin before the right went.

**Still open.** Changes from between the loss and the next round have the column: about a second for each 500 tables. The log does not show the loss, so the relay would have to ask the catalog after
every commit that it reads. Its connection cannot take queries, and a second one does not fit the five that are set aside for roles. That was not built.

**Test.** `GrantedColumnsIT.aRevokedColumnReachesNoTopicUntilItIsGrantedAgain` and `aColumnThatGoesWithAMembershipFailsItsTable`, `ColumnGrantsIT`. For what is open, `aColumnThatGoesWithAMembershipLeavesTheLog` is expected to fail.
