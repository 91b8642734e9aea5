# A partition stopped to ask about a detach that did not concern its rows

**Found by** the simulator: seed 2936 in CI at 3615e3c4, and seeds 15731 and 65756 in a sweep of 79975cd0.

**Seen** only there. The table failed, and asked for `resnapshot --keep-rows` or `--delete-rows`.

| seed | course | question |
|---|---|---|
| 2936 | A gap, a `TRUNCATE`, and then the config gives the family another topic. Nothing is kept or detached. | "it was truncated and has left its parent" |
| 65756 | A kept partition moves while its stored copy is still going out, and is truncated afterwards. | the same |
| 15731 | A kept partition is renamed, which deletes its rows. It changes its root, and gets its name back. | "it left its topic while it was not live" |

**Cause.** A lane that does not follow its table assumes that it may have missed a detach.

- 2936: a topic that the config gives up was spared only one of the two questions about a detach.
- 65756: the old lane no longer followed the table because it had moved, and not because it had missed anything.
- 15731: an emptied lane was spared the question if another table had taken the name, but not if the same one had.

**Fix.** `LaneRetirer.asks` spares the first and the last, and `SourceChanges.truncate` leaves a truncate after a move to the new lanes.
A lane that retires while it is not live still says that its rows may be out of date.

For 65756 we first meant to have the oracle accept the question, as that lane had to ask another anyway. But the same truncate also stops a table that only gets more partitions.

**Cost.** None. Under `on_drop = "keep"` the course of 2936 still asks, as its mark does not tell it from a drop.

**Test.** In `UnseenDetachTest`: `aTopicThatTheConfigGivesUpAsksNothingOfRowsThatAreNotKept`, `aTruncateAfterItsMoveRaisesNoQuestionWhileItsStoredCopyEnds` and `oneThatChangedItsRootUnderAnotherNameAsksNothingWhenItIsBack`.
