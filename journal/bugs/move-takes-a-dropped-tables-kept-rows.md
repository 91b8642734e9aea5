# A move took the kept rows of a table that had been dropped

**Found by** the simulator, once `LeftRowsOracle` checked kept rows in families. A design review had suspected the third case below.

**Seen.** A root was renamed, so its kept leaf was to move. The leaf was dropped before the move's mark, which then emptied the old topic. The new one never got a row.

**Cause.** The record says `DELETE` when the move is planned, and nothing looked again. `new-epoch` did not either. And a lane of any former placement got the latest move's fate, or `DELETE` if there was none.

**Fix.** `Retirements.ofMove` lets kept rows go only for the move on record, and only while the list has their table. A lane that is not live then retires with an error. After a new epoch it asks.
`LaneOutput.empty` now has one guard for all callers. Writing it showed that a table whose drop was undone, and whose columns had changed, was emptied before its copy was stored. It now waits.

The first version also changed its mind for a lane whose shard had lost the move's mark, after the other lanes had deleted their rows. The simulator found that.

**Cost.** None.

**Left.** A move still deletes before it copies. So a table that is dropped after the move's mark loses its rows, and says so.
The fix is to keep the old lanes until the new ones are live. We did not build it: a move would need a state after `leaving`, which `new-epoch` must turn into a debt, or the old topic would keep stale rows in silence.
`KeptRowsGuardTest.aDropJustAfterAMoveLeavesThem` shows it.

**Tests.** `RetirementsTest.keptRowsGoOnlyForAMoveThatCanEmitThemAgain`, `DebtsTest.oneThatHasGoneInTheMiddleOfAMoveAsks` and `KeptRowsGuardTest`.
