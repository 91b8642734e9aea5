# The relay and half of the mergers shared one machine

**Found by** an independent tester (a model), with a thousand nodes on seventeen machines.

**Cause.** The balancer knew only nodes, and of those that were equally light it chose the first.

**Fix.** The lighter machine decides between such nodes, for shards, the relay and readers. A shard also moves to a newcomer on a lighter machine.

**Cost.** Machines that start one after another each take a shard, and each move pauses that shard.

**Tests.** `MembershipTest.manyNodesThatStartTogetherSpreadTheWorkOverTheirMachines` and `shardsMoveToTheMachinesThatStartLater` failed without it. A thousand real nodes were not run again.
