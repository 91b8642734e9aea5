# A slot that was copied to a standby skipped commits after the promotion

**Found by** an outside tester of the [fix for new slots](new-slot-missed-ddl.md).

**Seen.** The slot's file was copied to a standby while a transaction was open, and the copy was advanced to the primary's confirmed position. After a switchover, an insert above that position never came, and lay in no gap.

**Cause.** A slot restarts from a snapshot in `pg_logical/snapshots`, which is not copied with it. Without that file PostgreSQL builds a snapshot anew, and silently skips what commits until it is done. The relay trusted any slot that had a position.

**Fix.** The source records the timeline on which the slot was last found sound. On another timeline the slot is kept only if the server has a saved snapshot at its `restart_lsn`, or if PostgreSQL synced it. Otherwise it is replaced, which gives a gap and a repair. To replace every copy was turned down, as each failover under a cluster manager would then lose events.

**Cost.** A copy that has not been advanced to a restart point of its own gives a gap, even if it would have skipped nothing. So does any copy, if the administrator who ran the set-up script may not list the saved snapshots.

**Test.** `CopiedSlotIT`. Its fresh copy failed without the fix on PostgreSQL 18. `SourceFailoverIT` expected no gap from a copy that was never advanced. It now advances the copy first, and asserts the same.

**Afterwards.** This fix trusted `synced` [too far](synced-slot-missed-ddl.md).
