# A mirrored table that was made anew showed rows that had been hidden

**Found by** an outside tester of the fixes. It came with [an earlier fix](mirror-ran-out-of-columns.md).

**Seen.** The mirror's database had default privileges for an analyst, and a policy or a `REVOKE` on one table. Once that table was made anew, the analyst saw every row.

**Cause.** The new table got the default privileges, and had no row security.

**Fix.** `ColumnRoom` revokes what the new table was given before it copies the grants. It refuses a table with row security, policies or grants on columns.

**Cost.** Such a table stops the mirror at 1,600 columns, until someone makes it anew by hand.

**Test.** `MirrorTableIT.itGainsNoGrantFromDefaultPrivileges`, and the one after it.
