# `eventsFromNow()` began with half transactions

**Found by** an independent tester (a model).

**Seen.** 15 of 16 consumers got transfers with only their debit or their credit.

**Cause.** Each lane began after its own shard's report, and those lay at different positions.

**Fix.** All begin above the furthest of them. Skipping inside `open()` would need no change of format, but would block there while a shard is stopped.

**Cost.** Until the first cut, the bookmark holds that position and has version 3, which earlier libraries refuse.

**Test.** `EventsTest.nowIsOnePositionForAllShards`.
