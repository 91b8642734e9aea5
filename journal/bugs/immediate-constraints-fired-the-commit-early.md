# `SET CONSTRAINTS ALL IMMEDIATE` ran the commit's work early

**Found by** an independent tester (a model), on 0.6.0.

**Seen.** A column that was granted after that command cost a gap. A new table missed a later `REVOKE` on its schema, so its rows reached `early`. A new label had a table copied again.

**Cause.** The work hangs on a deferred trigger, which that command fires.

**Fix.** The trigger inserts a probe. If that fires at once, this is no commit, and the work is deferred again (commit.sql).

**Tried.** A cursor `WITH HOLD` runs at the true commit, but `COPY FREEZE` into a new table then fails.

**Cost.** One more row of an unlogged table for each task. The command no longer lets a transaction truncate that table.

**Still open.** `PREPARE TRANSACTION` fires the trigger too, and nothing runs at `COMMIT PREPARED`.

**Test.** `UnlockedArrivalsIT.aNewColumnMayGetItsGrantAfterImmediateConstraints`, `ArrivalsIT.aNewTablesSchemaCountsAsItStandsThoughItsTransactionHasMadeItsConstraintsImmediate` and `OverlappingDdlIT.aNewLabelIsAnnouncedWithTheFinalColumnsThoughItsTransactionMakesItsConstraintsImmediate`.
