# `--wait-live` passed on the output of a former history

**Found by** an outside tester of the operator's tools.

**Seen.** The source was restored, and an open transaction held up the new slot. The command exited 0 while the topic still had the rows from before the restore.

**Cause.** It took a position above its mark, in a shard that was seen to move, for proof. A merger that works off the old journal gives both.

**Fix.** Every command that waits first lets a relay accept the run of the source that it is connected to. Only then does it write its mark, and it counts only reports of that history.
A first version looked at the timeline alone, which a restore does not change.

**Cost.** One more short connection for each wait.

**Test.** `WaitAfterRestoreIT`.
