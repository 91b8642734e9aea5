# DDL that a superuser hides gives wrong rows for a while (open)

**Found by** a review of the manual. Reproduced: after `SET event_triggers = off` and a rewrite, the log's next entry is a delete of a row that consumers never had.

**Why it stays.** Such a command leaves nothing in the decoded log that `ANALYZE` does not also leave. Only a later look at the catalog can vouch for a record, and
[postgresql-ddl.md](../postgresql-ddl.md#why-records-in-between-can-still-claim-exact) has what that would cost. Even that look cannot see a replaced output function, or a catalog
that was edited and put back. A superuser can always hide a change.

What an ordinary user could hide is closed: see [ddl-under-an-older-snapshot.md](ddl-under-an-older-snapshot.md) and [refresh-hid-ddl.md](refresh-hid-ddl.md).

**Test.** `SourceHazardsIT.aHiddenRewriteIsAnnouncedBeforeTheNextChange`, expected to fail.
