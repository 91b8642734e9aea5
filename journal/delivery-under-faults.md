# Delivery, parking and large rows under faults

A test of invariants A and S of [record-dont-infer.md](record-dont-infer.md) on real processes, by someone who wrote neither. Each figure is of one run, on a loaded machine.
It amends [one-delivery.md](one-delivery.md), [parked-lanes.md](parked-lanes.md) and [any-row.md](any-row.md).

## One of three brokers is away

Nodes were killed and started, and `status` was run, at the moment of the fault. Kafka failed over in 8 to 13 s, and the output was exact in both runs.

| broker | nodes killed | `status`, before and after | output goes on, before and after |
|---|---|---|---|
| paused | the relay's | failed; 10 s | 31 s; 11 s |
| cut off from its peers | all | 6 s; 5 s | 13 s; 31 s |
| paused | all | failed; 16 s | 62 s; 54 s |
| killed | all | 16 s; 14 s | 17 s; 14 s |

I suspected the wait for every living replica, wrongly. Kafka's admin client allows an hour for a handshake, so a paused broker used up each call, and stayed the client's choice. It now has the 1.5 s of the other clients.

Two delays remained, with one cause. We suspected `confirmLeaders` and `commitAlone`, wrongly: in a run that took 53 s, thread dumps showed both nodes in the trial of their topics' settings, for three time-outs of 15 s.
The broker that was away had been the active controller. Cutting off another took 13 s.

A node now sends neither a trial nor a request to create for a fixed topic that has the settings that it wants. In one run, output then went on after 16, 14, 14 and 11 s, and the second and third broker were the active controller.
`StartWithoutControllerIT` freezes the controller. Where a policy or an operator has changed those settings, the trial is still needed.

## Aborted records that expire unseen

No rule on offsets tells them from a hole that they have filled. But only a new leader can lack acknowledged records.

| option | why not |
|---|---|
| Send one record first, and the rest once its offset is right | One more round trip in each transaction, and twice the batches. |
| Record each write's size before it is sent | One more replicated write in each turn. It alone would also show a hole that is filled exactly. |
| Trust the producer's sequence numbers | A broker that has lost the producer's state takes any. |
| **Save the leader's epoch with each offset (chosen)** | A clean election still costs the stop. |

The epoch is the one known before the write, and a takeover renews it once it has checked the partition. That of the checkpoints is added, or expired records that were committed after an older checkpoint would be made again.
Before Kafka 4.0 a broker could restart under the same epoch (KAFKA-18106; read, not run), so there the epoch excuses nothing.

If the aborted records and their marker fill the hole exactly and then expire, the partition looks like an idle one. That took [intents](intents.md).

## Parking

Four shards with denied topics and refused records, during the copy and under 12 kills and pauses of nodes, gave 14,810 events once and in order, in all three formats.

Rows of 20 MiB in six refusing topics ended a node of 256 MB again and again, as each shard parked and drained outside `LargeRowLock`.
- A merger now keeps that lock until its large row is stored or parked.
- A sender borrows it to drain one, and puts the drain off if it cannot, as its own merger may hold the lock and wait for it. The merger then [gives it a turn](bugs/large-rows-held-parked-records-up.md).
- That was not enough: one update of 40 MiB was copied four times on its way to `_parked`. Its pieces are now slices of it, and are encoded a few at a time.

## Large rows

Rows of 30 to 200 MiB in `json`, and to 70 MiB in `debezium` and `arrow`, gave 42 right events through the copy, the log and four kills at 512 MB. The Java client and `verify` agreed.

A `debezium` array of 15 million booleans, 30 MiB as text, ends nodes of 512 MB again and again. That is the known issue of rows that grow as they are encoded.
