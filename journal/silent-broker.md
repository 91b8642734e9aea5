# A broker that dies silently

The mechanisms below were replaced by [one rule](lost-brokers.md).

## The problem
When a broker's machine died, output stood still for 31 to 47 s, though Kafka moves its partitions
after about 9. A dead machine closes no connection, so every request to it has to time out. A frozen
broker shows the same on one machine: `FailoverBenchmark … freeze-broker0`, at 10,000 writes/s.

## What waited

| who | for how long | now |
|---|---|---|
| A sender's request for metadata or a handshake, if it went to the dead broker | 15 s | 1.5 s |
| A request to a living broker that was itself asking the dead one | 15 s | It is dropped and sent again once metadata lacks a broker. |
| A journal's consumer | 15 s, then up to 30 s for each connection | 5 s, then 1.5 to 3 s |
| The transaction coordinator, for a marker that it had sent | 30 s | See below. |

With the first three fixed, two freezes cost 11 and 30 s. In the second, seven shards were back after
12 to 15 s and one after 30.1 s. That is the broker's own `request.timeout.ms`: until it passes, the
coordinator does not send the marker to the new leader, and refuses both a new transaction and a
fence under that id. With eight shards that each commit many times a second, one is often caught.

## Options
- **Tell users to lower that setting.** It is not ours to set on a hosted Kafka.
- **Take a second id when needed.** The owner would have to read that nobody has fenced the first,
  and a deposed coordinator can answer reads.
- **Hold two ids from the start.** Chosen. Every owner fences the main id and then the spare. When
  its commit is stuck and a broker is gone, it writes the markers itself and goes on under the spare.
  A minute later it starts over, to have a spare again. This costs each takeover one more fence.

A shard that had to start over then still lost 15 s: Kafka's admin client went on asking the dead
broker. Opening a shard now uses our own connections.

On separate machines, three silent brokers then cost 15.1, 16.5 and 18.0 s. On one machine, three freezes cost
12.6, 13.5 and 17.0 s. Two shards changed over to the spare in those;
`SilentBrokerIT` brings that about at will. Writing markers needs the right to alter the cluster; without it the shard waits
the 30 s.

## The last seconds
"Kafka needs about 9 s" was a guess. The benchmark now asks a living broker when it drops the frozen one
(47f0636): after 7.5 to 12.5 s. Most shards were back 1.3 s later, but in five of six freezes one or two
took 5 to 22 s more. The log of Kafka's `NetworkClient`, at level info, showed why.

| who | what it did | now |
|---|---|---|
| A sender with a write waiting at each living broker | Its only free connection was to the dead one, so it asked only that one for metadata, and waited out its 15 s. | One thread per process asks for all (`Lookout`, 7734193). |
| A new link or consumer, as when a shard starts over | It began with the dead broker one time in three: 1.5 s for a link, 5 s for a consumer. An idle consumer still had it for a leader. This probably also explains a stall of 16.7 s at the renewal of a spare id, which was seen once and not traced. | Lost brokers are left out of the bootstrap list, and idle consumers are closed (7734193). |
| A sender whose transaction coordinator was the dead broker | It connected there once more: 1.5 s. | 83eb296 |
| A node's control consumer | It reconnected to the dead broker before it was due to ask for metadata, and Kafka's client asks over a connection that it is already opening. Two nodes heard no decree for 11 s after Kafka had recovered, and were taken for dead. | It is due to ask before it may reconnect (bab9f87). |
| The coordinator | It counted silence again 2 s after its own beats returned, while others could still be in a wait of 3 s. | It rests for up to 4 s (7734193). |

The worst lag in seconds, and how much of it came after Kafka had given the broker up. The machine was busy
with other work, and the measuring consumer has waits of 1.5 s of its own.

| build | worst lag | after Kafka |
|---|---|---|
| before | 18.4, 31.5, 17.0, 11.2, 17.9, 19.8 | 7.5, 22.1, 4.9, 2.3, 6.9, 11.0 |
| 7734193 | 11.7, 10.5, 13.8 | 3.0, 3.0, 2.8 |
| 83eb296 | 9.3, 13.2, 10.8 (and then 6.5, as two nodes were taken for dead) | 0.9, 2.1, 1.8 |
| bab9f87 | 14.1, 11.2, 9.5, 13.4, 15.1, 11.3 | 3.2, 1.1, 1.5, 2.6, 4.1, 3.2 |

The slowest shards in the last row had to start over, and spent 2 to 2.6 s in the fence with no request timing out.
That was not traced further. Nor was one recovery of 39.6 s in six by `OutagesIT` on that build. There a shard had
started over and changed hands just as Kafka dropped the broker. A new owner must fence the main id, so the spare
is no help if that id is held; this fits, but the brokers' logs did not show it.

The 22 s before was a shard that had used its spare id in the previous freeze. That limit stays, and the later
runs leave over a minute between freezes.

Wrong guesses and failures:
- The consumers' 5 s for a handshake looked like the main cause. A running consumer does spend that on the
  dead broker, but reads from the new leader meanwhile.
- The first `Lookout` had each link disconnect from the lost broker. Kafka's client throws if it has never
  called that broker, which killed all four nodes. `MovedLeaderIT` and the benchmark both showed it.

Reading the link for this turned up a worse fault. A topic counted as missing whenever metadata lacked it,
also when the answer was late or was for an earlier request. A fence passes over missing topics, so it could
have overlooked a [lost marker](lost-markers.md). Only a broker's word counts now; `ClusterMapTest` pins that.

## A broker that is cut off from its peers only
On nine machines, one broker lost the other two for 60 s while its clients could still reach it, and the relay's node lost
power meanwhile. That node was found silent only after 64 s, once the cut had healed, and all output waited.

The control topics are written with `acks=1`. The deposed leader acknowledged those writes and never showed them, as its followers
were gone. It also answered every request for metadata, and a stock client asks the broker that it is connected to. So no client
saw an error, and no node heard its own beats, which rightly stops the clock by which others are found silent.

| option | |
|---|---|
| Reconnect when the cluster states stop | It misses the case in which only `_beats` is on that broker. The coordinator would then reconnect alone, and take all others for dead. |
| `acks=all`, so that writes time out | With one request in flight, a slow follower of any control partition would hold up the beats. Readers would still stay. |
| Ask two brokers every 2 s which brokers live, and replace a client that uses another (chosen) | It costs each node one small request a second. |

Only the last was built. `CutOffBrokerIT` cuts a broker off from the controller.
Its first version passed without the fix, as the broker learnt the controller's own address and went round the test's proxy.

That mended half of it. On the same machines the dead node was then found in 4 to 7 s, but the worst lag was still 40, 64 and 68 s, against 69 to 77.
The likely cause is that the stock consumers of the journal stay with the deposed leader in the same way, and get empty answers. That is neither
proven nor fixed. Starting the shard over would be simple, but would also happen when a broker is merely silent, where a takeover can cost 30 s.
The consumer should be replaced in place, as `ControlReader`'s is.

## Details, as built

### A silent broker

A machine that dies closes no connection, so Kafka has to notice the silence, which takes about 9 s on stock settings. No role moves meanwhile.

Kafka can then hold a shard's transactional id for 30 s. The shard logs that it goes on under its spare id,
and starts over a minute later. It has to wait out the 30 s only if a second broker falls silent within that
minute, or if it starts over or changes hands while the id is held.

### Separate machines

A broker that is cut off from the other brokers but not from the nodes goes on claiming its partitions, and reports no error. So every two seconds a node asks
the replicas' brokers which ones are alive, and leaves any other. Output goes on a few seconds after Kafka has elected new leaders.

[The journal](scale-runs.md#faults-on-separate-machines) has single partitions, power cuts and destroyed machines, as timed with earlier releases.
