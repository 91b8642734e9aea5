# A restore passed for an ordinary gap

**Found by** an outside tester of restores.

**Seen.** After a restore from a base backup, or a failover to a sibling timeline, the gap began at the old head. An undone commit had its event outside it, and a new commit had none. Writes between a `pg_upgrade` and the first node lay in no gap either.

**Cause.** With no slot there was no transaction to compare, and that counted as a match. So did a timeline that the history did not list.

**Fix.** A restarted source continues the epoch only if it sends the journal's last transaction again, descends from its timeline, or still has the slot that a relay confirmed. In the last case the gap begins at that position. The verdict is kept in the binding, as the old slot is then replaced. A new epoch's gap begins at 0.

**Turned down.** Taking the database's record of confirmations for proof. A recent backup has nearly the same.

**Cost.** A slot that is dropped by hand, together with a restart of the server, now costs a `truncate`. A slot or log that is lost alone still costs a gap.

**Test.** `RestoreDetectorTest` and `OtherHistoryTest`. The simulator now checks events across restores.

**A second case,** which the simulator found: a stand-alone backup that runs past the old position and is then promoted has the timelines of a failover that lost nothing, so the gap began too late.
It now begins at [the last confirmation that the database knows of](replaced-slot-was-forgotten.md). `WentBackIT.aRestoreIsNoticedThroughALaterPromotion` shows it.

**A third case,** found by reading the code: if that database knew of no confirmation, as a backup from before 0.5.0 does not, its zero was taken to mean that the whole log was proved. The gap now begins at the log's start.
`RestoreDetectorTest.aTimelineThatDescendsFromTheHeadsNeedsNoSlotButVouchesOnlyForWhatWasConfirmed` shows it, and the simulator no longer spares such promotions.
