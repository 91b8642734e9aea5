# A dropped column that was generated from an excluded one reached the journal

**Found by** a developer, who recorded it as a limit.

**Seen.** If the column was dropped while no relay ran, the backlog's values of it went to `_journal`.

**Cause.** The next relay asked the present catalog which columns are generated.

**Fix.** [The record of withheld columns](../withheld-columns.md) has generated columns too, up to the position at which they were gone.

**Cost.** On PostgreSQL 18 such a column stays excluded after `DROP EXPRESSION`.

**Test.** `MovingExclusionsIT.aGeneratedColumnThatIsDroppedWhileNoRelayRunsStaysOut`.
