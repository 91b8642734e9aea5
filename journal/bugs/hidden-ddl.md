# DDL that a superuser hides gives wrong rows for a while (a limit)

**Found by** a review of the manual. Reproduced: after `SET event_triggers = off` and a rewrite, the log's next entry is a delete of a row that consumers never had.

**Why it stays.** Such a command leaves nothing in the decoded log that `ANALYZE` does not also leave. Only a later look at the catalog can vouch for a record, and
[postgresql-ddl.md](../postgresql-ddl.md#why-records-in-between-can-still-claim-exact) has what that would cost. Even that look cannot see a replaced output function, or a catalog
that was edited and put back. A superuser can always hide a change.

What an ordinary user could hide is closed: see [ddl-under-an-older-snapshot.md](ddl-under-an-older-snapshot.md) and [refresh-hid-ddl.md](refresh-hid-ddl.md).

**Why no look can come in time.** Take two histories, while no node runs. In one, a table of the rows (1, a) and (2, b) is analyzed. In the other, a hidden rewrite swaps a and b. In both, (3, c) is then inserted, and the table is dropped.
The decoded log has the same description, insert and drop, and the catalog has nothing left. The insert is exact in the first, and not in the second. With a hidden `DETACH` in place of the rewrite, and a drop of both tables, the same holds for the row's parent.
So a stop or a gap would have to follow every `ANALYZE`. A relay that has caught up could look when a table is described again, which would narrow the window. That was not built, as a second relay would look later, and journal other entries for the same commit.

**Test.** `SourceLimitsIT` shows that the rows end exact after a hidden rewrite and a hidden detach.
