# The planner sent more to brokers that it had filled

**Found by** an independent tester (a model), on 21 machines at the reference customer's load.

**Seen.** With no fault, lag passed 5 s in 9 of 197 seconds of a copy.

**Cause.** The planner took slow commits for a longer way, and raised its aim. It also saw nothing of the lag in other shards. [The design](../lag-during-the-copy.md#what-the-machines-waited-for) has the trace.

**Fix.** The way comes from the quickest recent commits, and any shard's lag over 3.5 s cuts the allowance.

**Cost.** Where changes take over 3.5 s in any shard with no copy, every large table is copied at the least allowance.

**Tests.** `InFlightLimitTest.commitsThatTheCopyHasSlowedDoNotMakeItSendMore` and `theLagOfAnotherShardCutsTheAllowanceToTheLeastAndCausesNoRest` failed with those rules taken out. That queued tasks do not count has no test of its own.
`SizingTest` expects the new numbers of shards and connections.
