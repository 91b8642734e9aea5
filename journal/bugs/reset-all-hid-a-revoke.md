# RESET ALL before the commit hid a REVOKE

**Found by** an outside tester of the fixes to exclusions and grants.

**Seen.** The table stayed live, and emitted the revoked column.

**Cause.** The trigger at the commit learned of the `REVOKE` from a setting, which `RESET ALL` empties.

**Fix.** That trigger always looks for narrowed grants. The setting now says only that it has looked, so losing it costs a second look.

**Cost.** A transaction that alters a table with an ungranted column goes once through the published tables, as one with a `REVOKE` does.

**Test.** `ColumnGrantsIT.aTransactionThatLeavesAColumnUngrantedRefusesItsTable`.
