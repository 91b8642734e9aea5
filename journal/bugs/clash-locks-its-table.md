# A trigger locks a table that gives way to a publication (open)

**Found by** a review of the manual, in which one page said that no lock conflicts with a write.

**Seen.** While a `CREATE PUBLICATION` with a column list stayed uncommitted, the table's updates waited. Without Tidemark they go on.

**Cause.** The trigger changes the replica identity, which takes an exclusive lock until the commit. If it did not, every update would fail from the commit on.

**Not tried yet.** Doing it from a deferred trigger would shorten the wait to the commit itself, but would miss updates in that same transaction. The lock cannot be avoided.

**Test.** `OtherPublicationsIT.writersGoOnWhileAClashIsUncommitted`, expected to fail.
