# A newly synced slot missed DDL after the promotion

**Found by** an outside tester of the [slot's floor](new-slot-missed-ddl.md).

**Seen.** A standby first synced the slot among overlapping transactions, while a table was being published. One transaction stayed open until the failover. `check` said that a failover would lose no event. After the promotion the table's inserts never came, and it had no gap.

**Cause.** The standby's decoder builds its first snapshot as that of a new slot does, and misses DDL in the same way. It does so again at each start, until `restart_lsn` moves to a saved snapshot. Both `adopt_slot()` and `check` trusted any slot that was `synced`.

**Fix.** A synced slot with no saved snapshot at its `restart_lsn` is replaced, which gives a gap and a repair. `check` and `status` ask the standby for that snapshot. In the tester's case, `check` now says that a failover would lose events, and the tables get a gap and match the source.

**Cost.** A new copy becomes usable later, and a long transaction prolongs that. Until then a failover gives a gap, even if no DDL ran. The trials' `StandbyPair` therefore waits for the snapshot too.

**Later.** A slot is also [replaced](../trust.md#a-synced-slot) if the administrator may not list the saved snapshots. A way without that right might be to read the decoder's log messages. It was not tried, as they depend on the server's language.

**Tests.** `CopiedSlotIT.aSyncedSlotThatWouldMissDdlIsReplaced` and `checkDoesNotVouchForSuchASlot` failed without the fix on PostgreSQL 18. `aSyncedSlotThatWouldMissDdlIsReplacedThoughTheAdministratorMayNotListSnapshots` shows the later case.
