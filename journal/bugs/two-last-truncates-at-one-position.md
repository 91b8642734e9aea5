# A lane can get two truncates at one `pos`, both with `last`

**Found by** the simulator, in one seed. A scripted test shows it, and it was not seen on real processes.

**Seen.** A restore's `truncate` was in the topic, but no report had named its epoch, when the shard lost its checkpoints. The next owner wrote
another at the same `pos`, with a jump in `seq`. No row is wrong, but the first was not the lane's final record there, as its `last` said.

**Cause.** The next owner goes on from the last report, which is of the former epoch. So it meets the restore again, and truncates where that begins.

**Open.** No fix was tried. The simulator's oracle does not excuse it.

**Test.** `OpenBugsOfLossesTest.onlyOneTruncateIsTheLastAtItsPosition`, which is expected to fail.
