# Fault tests on a machine ten times overloaded

## The problem
The long fault tests were run once with four at a time in each fork (`dc41e95`), which took 32 cores to a load
average of 340. Six of 48 failed. Overload may cost time but never an answer, so each was read.

| test | what happened | outcome |
|---|---|---|
| Mergers down for ten times the retention, PostgreSQL | The starved relay lost its slot seven times. The mergers then passed several gaps between two reports, and each replaced the one before. **Consumers were not told of the earlier ones.** | Fixed: a report's gap now covers all since the last report. |
| Three brokers frozen in turn, the store | The checker found that progress had claimed a position before three tables' records below it. | Not proven; see below. |
| A merger's disk is full, the store | The shard was on the node with the full disk when the test looked. | Not traced. |
| The same on PostgreSQL; 32 MiB rows as `debezium` | Not done in time. | Put down to the load. |
| Three brokers frozen, PostgreSQL | A broker did not start. | Put down to the load. |

At `e7b3d41` those tests were run once more, under a third of that load, and 11 of their 12 cases passed. With
frozen brokers on the store, Kafka's replicas did not rejoin in time, so that output was not judged. The long
form of the [outside check](outside-check.md) passed 13 of 13 at that commit, on one machine.

## The claim that came too early
The likely cause is the checker. Its consumer can wait on a frozen broker for longer than `progress` is
kept, and then goes on from the oldest report. That can be a partial one, which a consumer must skip, and
the checker does so only at its start. It made none of the other findings that a lost or repeated record
would cause. But the run kept no record of such a skip, so a lost report is not ruled out. The next step is
to make the checker notice a skip and wait for a full report, and to repeat the run under the same load.
