# Brokers that confirm each other

It amends "A deposed leader" in [one-delivery.md](one-delivery.md).

## The problem

A view was believed once all its living replicas had answered, whatever they said. So a successor that had been cut off in its turn confirmed its predecessor's view, and was then taken for the leader.
`TopicMetadataTest.twoGroupsOfBrokersThatWereCutOffInTurnGiveNoAnswer` showed it, on made-up answers. It was never run on real brokers.

| option | why not |
|---|---|
| See one's own acknowledged write | It speaks only for the partition that was written to. Checkpoints and the catalog have it. In a table's partition it would fill the hole that is looked for, and commands only read. |
| Demand a leader's epoch at least as new as a recorded one | The record must itself be read from a true leader, and an election after it goes unseen. |
| Ask the controller | `DescribeQuorum` takes a right on the whole cluster. Brokers can also [fail to reach it](delivery-under-faults.md#one-of-three-brokers-is-away) for 45 s after it has moved. |
| **Hear a set of brokers that holds all the living replicas in each member's view (chosen)** | The polling stays. It asks no more brokers when all are sound. |

## Why it is enough

Take the newest view in the set. Its leader is in the set, and so is every replica that this leader calls alive. The next leader comes from the in-sync replicas, which only the leader can add to.
If one of those had learnt that it leads, its view would be newer. Until one does, nothing is written under a later epoch, and the partition cannot move to other brokers.

The exception is Kafka 4's eligible leader replicas: once fewer are in sync than a write takes, one that is dead can come back and lead. So a broker whose view has a dead replica is asked for those, and does not count if one is dead.
No write is possible in that view either, but a read now waits too, and so does `status`. `MovedLeaderIT.aLeaderIsNotBelievedWhileADeadReplicaCouldReplaceIt` shows it on real brokers.
I first inferred them from a leader that is alone in sync. A review showed that this is right only for a `min.insync.replicas` of 2.

The argument assumes clean elections, which is what Tidemark sets.
