# A run of the source that a merger had passed over hid a restore

**Found by** tracing why the simulator saw a gap from position 0 after a failover, once its oracle held such gaps to the stretch in doubt. It is shown only by scripted tests.

**Seen.** Undone changes kept their events and lay in no gap, and the table was not repaired.

**Cause.** A late batch of the former run took the merger beyond the head that the new run's relay had read. The new run's first batches then ended below the merger's cursor, so they passed for repeats,
with all that they said of a fork. If the source restarted just then, the third run was compared with the second, and the merger took that for proof of the first.

**Fix.** A merger remembers how far a run vouched for the log when it passes over that run's batches. Until a batch counts again, it trusts no later run any further. Its checkpoint keeps that position, and the former run's id (`OtherRuns`).

**Failed attempt.** Heeding every batch of another run gave needless gaps in 1 seed of 5,000. A merger that has lost its checkpoints passes over old batches of any run, and the former run's late ones say nothing of the present.

**Turned down.** Beginning the gap of such a late write at the fork, and not at position 0. The batches that named an earlier fork can be lost, and then nothing bounds it. The oracle allows position 0 in that one case.

**Cost.** An optional field in checkpoints. A batch that is held up over two restarts can widen the gap of a third, or cause one.

**Test.** `SequencerTest.aRunThatEndedBelowTheCursorIsNotForgotten`, `aRunThatEndedAtTheCursorIsNotForgotten`, and `LostFailoverTest.aSuccessorHeedsAForkThatOnlyARepeatHasNamed`.
