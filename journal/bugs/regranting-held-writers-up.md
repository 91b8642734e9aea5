# A migration that reset its grants held writers up

**Found by** an outside tester of the fix for [revoked and dropped tables](revoked-and-dropped-table-was-emitted.md), which had brought it. No release has it.

**Seen.** One transaction altered a table, revoked everything from Tidemark's role and granted 1,500 tables one by one. A writer waited for 24 s.

**Cause.** PostgreSQL does not tell a trigger which table a `GRANT` or `REVOKE` names. So each `GRANT` looked at all the revoked tables, and each `REVOKE` at all the published ones.

**Fix.** That fix is undone, and no trigger fires for `GRANT`. Once a `REVOKE` has narrowed the role's rights, later ones leave the look to the commit. The writer waits for 0.3 s.

**Cost.** The older bug was open again, until it was fixed at the drop. A `REVOKE` that takes nothing from Tidemark's role still asks for its right on each published table: the tester saw 2.8 s for 2,000 of them on 2,000 tables, against 0.6 s with no such look.

**Test.** `ColumnGrantsIT.aLoopOfRevokesAndGrantsLooksAtTheTablesOnceBeforeTheCommit`.
