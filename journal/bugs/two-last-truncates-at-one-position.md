# A lane could get two truncates at one `pos`, both with `last`

**Found by** the simulator, in one seed. A scripted test shows it, and it was not seen on real processes.

**Seen.** A restore's `truncate` was in the topic, but no report had named its epoch, when the shard lost its checkpoints. The next owner wrote
another at the same `pos`, with a jump in `seq`. No row is wrong, but the first was not the lane's final record there, as its `last` said.

**Cause.** The next owner went on from the last report, which is of the former epoch. So it met the restore again, and truncated where that begins.

**Fix.** If the journal has a later history than the last report, a salvage goes on from its end in that history, as it does when there is no report. The gap begins at 0.

**Cost.** None, as every table is copied again either way.

**Test.** `SalvageTest.onlyOneTruncateIsTheLastAtItsPosition`.
