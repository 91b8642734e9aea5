# A second restore, to a later backup of the first history, went unnoticed

**Found by** an outside tester of the operator's tools.

**Seen.** Monday's disk snapshot was restored, and then Tuesday's instead. The epoch stayed 2. It was taken for a lost journal, so a `debezium` table failed.

**Cause.** Tuesday's slot was beyond the journal's head, and a relay had confirmed it, so it vouched for the source. But that relay had run in epoch 1.

**Fix.** The source keeps the catalog's reach, which has the epoch. If that is of an earlier history, neither its slot nor its timeline vouches for it.

**What the first attempt missed.** The epoch rose, but the `debezium` table still failed, as the slot's position was compared with the journal of another history. It no longer is.

**What the second missed.** An outside tester of the fix stopped the nodes for the restore. The coordinator could then note the present epoch in the backup before the relay looked. It now tells only a run that a relay has accepted of a later history (`CatalogWitnessTest`).

**Cost.** A source that restarts before it has been told of a new epoch, and cannot send the journal's head again, begins yet another. No table has started by then.
A backup from before 0.5.0 has no reach, and is judged as before.

**Test.** `RestoreDetectorTest.nothingVouchesForABackupOfAnEarlierHistory` and `norDoesItsSlotTellOfALostJournal`.
