# A partition that was dropped just before its first start reported a needless gap

**Found by** an outside tester of the core.

**Seen.** Of 60 partitions that lived for 0.1 to 1.3 s, 19 reported a gap, though every insert was an event. With the fix, none did.

**Cause.** The coordinator described the partition, the drop committed, and then came the watch mark. A lane took any watch for
[a sign that some table has had the name since](pending-then-dropped-had-no-gap.md), and so announced a gap when it retired.

**Fix.** A lane remembers that it followed its table to the drop. A watch on that very relation is then no such sign. One on any other still is.

**Turned down.** Ignoring every watch on the lane's own relation. A table that was renamed or left out can come back, and the watch may be the only sign of that.

**Still open.** A rename just before the watch gives a needless gap under the old name. A lane hears the same as of a table that has come back, so a fix needs a watch that says when it was decided.

**Cost.** Checkpoints have one more optional field.

**Tests.** `ConsumerFactsTest.aDropThatALateWatchFollowsIsNoGap`. `aNamesakeThatIsWatchedBeforeItsDroppedPredecessorAnnouncesItsGap` and `aTableThatIsWatchedAfterItsRenameAnnouncesItsGap` show the gaps that must stay.
`aRenameThatALateWatchFollowsIsNoGap` is marked, and shows what is open.
