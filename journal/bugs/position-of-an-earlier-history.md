# After a restore and a loss, changes had no event and lay in no gap

**Found by** the simulator, once its oracle checked events at every report after a restore: 2 seeds in 100,000.

**Seen.** A lane's `events_to` lay above changes that had no events, and so did the gap that followed.

**Cause.** Twice, a position from before the restore stood for how far events had come after it. A successor that left records out for a broken
tail went by the last commit, though it had passed a restore since. And one that lost the journal went on from a commit inside a transaction
of the new epoch, with lanes that had never heard of that epoch.

**Fix.** In both cases the gap begins at 0, as after any restore.

**Cost.** None.

**Test.** `LossAfterARestoreTest`.
