# A bulk commit outran the jump of an events topic

**Found by** an independent tester (a model), with a power loss of three brokers.

**Seen.** 450,000 events of one transaction were sent and not yet committed, and their topic lost them. The gap record and later events took `seq`s that those had had. A consumer that reads aborted records skipped the gap record.

**Cause.** After a loss, `seq` jumps by 400,000. Only time bounded what a shard left uncommitted.

**Fix.** A shard commits once it has 100,000 uncommitted events, also within a source's transaction. It stops merging waiting batches after as many, so that one step adds no more than those and one batch.

**Turned down.** A larger jump, which would bound nothing.

**Cost.** A commit for each 100,000 events, where there was none. Tables with no events topic are not affected.

**Test.** `LostEventsTest.noMoreEventsAwaitTheirCommitThanALossSkips`.
