# `seq` could fall when checkpoints were lost just after a jump

**Found by** the simulator, once its mergers' clocks were two hours off: 2 seeds in 100,000.

**Seen.** A jump was committed inside a large transaction, and so with no report. The checkpoints were then lost, and the next jump went by a slower
clock. It fell below the first, or cleared it by so little that a consumer of events took it for missing records.

**Cause.** A salvage took each lane's `seq` from the last report alone.

**Fix.** It goes on from the last record of the lane's partition, if that is further.

In a shared topic, that record speaks for one table only, which took [a second fix](unreported-jump-in-a-shared-topic.md).

**Cost.** None, as that record was read anyway.

**Test.** `OtherHistoryTest.aJumpAfterAFastClockClearsOneThatNoReportHasCounted`.
