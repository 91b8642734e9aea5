# A move that a restore had undone used its `seq`s again

**Found by** an independent tester (a model).

**Seen.** A table moved after a new epoch, and Kafka was restored to before that. After a second `new-epoch` within 42 minutes, the move was made again, and 102 ids came with other content.

**Cause.** A move rounded its base up to a multiple of `SEQ_STRIDE`, which is 42 minutes of the clock that bases go by. So both epochs gave it the same one. It also lay above what a debt of that placement would count from.

**Fix.** After a new epoch or a fresh copy, a move counts from one stride above the table's last `seq`. That is the stride which `Placement.baseAfter` adds for its version, so any later base clears it.

**Cost.** Such a base is no round number. One that an earlier release has rounded stays as it is.

**Test.** `MovePlannerTest.aMoveThatARestoreHasUndoneCountsFromAboveItsLostSeqs`, which failed without the fix.
