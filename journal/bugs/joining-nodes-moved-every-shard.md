# Nodes that joined in a copy moved nearly every shard

**Found by** an independent tester (a model) with a thousand nodes, and traced on 80 machines.

**Seen.** When 320 nodes of 512 MB joined on the 32 busy machines, 118 of them got a shard, and lag reached 34 s.

**Cause.** Each newcomer took its share by the nodes' loads alone. So shards left warm processes for cold ones on machines whose cores were already full.

**Fix.** In a cluster of several machines, a newcomer gets a shard only if that relieves a machine. The move in each half minute, for a clearly uneven load, is as before.

**Result.** Three newcomers got shards, and lag reached 7.2 s. [The rest](../lag-during-the-copy.md#faults-and-joining-nodes-at-full-size) is open.

**Cost.** Further nodes on a machine that is larger than the others get their shards only slowly.

**Test.** `MembershipTest.nodesThatJoinOnEquallyBusyMachinesMoveNoShard` failed without it.
