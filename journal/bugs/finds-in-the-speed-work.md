# Four faults in the first work on speed for 0.9.0

**Found by** an independent reader (a model), before any was released. None was run on real processes.

| fault | cause | fix | test |
|---|---|---|---|
| A long transaction after the relay's restart could hold every table up for minutes. | The relay read the whole backlog of a shard that was behind, only to save work. | That search ends after 256 batches, and the shard then gets every change. | `DealsTest.aLongTransactionDoesNotHaveTheRelayReadTheWholeBacklogOfShardsThatAreBehind` |
| Avoiding a slow broker could double the disk that another in its rack needs. | The sixth was counted over all brokers, and each rack has a replica of every partition. | It is counted in each rack. So racks of under six brokers avoid none. | `QuickBrokersTest.noRackLosesMoreThanASixthOfItsBrokers` |
| A dead node's shards could pile up on one node. | Nodes that were slow in turn all counted for a minute. | Only the latest sixth count. For the relay, reaching the source comes first, which has no test. | `MembershipTest.nodesThatWereSlowInTurnStillShareADeadNodesShards` |
| `check` passed a server that lacks what fencing sends. | Two requests were missing from its list. | They are required. Apache Kafka 3.0 has both. | `RequiredRequestsTest.whatFencingNeedsIsNamed` |

Each test failed without its fix.
