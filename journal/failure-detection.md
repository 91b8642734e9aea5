# Failure detection

## The problem
When a node dies, its tables' output stands still until someone notices. The target is a worst lag
under 3 s on stock brokers, with up to 1,000 nodes. Mergers are fenced and readers need no fencing,
so a wrong guess costs only time, and the detector may be hasty.

## Options
Both ran the same relay and mergers: 4 nodes, 16 shards, 43 tables in the store, 2,000 writes/s, one
broker. Lag is the age of the oldest shard's latest committed progress, sampled every 5 ms by a
separate consumer. The 32-core machine was shared with other work (load average 70 to 95 for the
first row, 120 to 195 for the others), so the figures are noisy and on the high side. With no fault
the worst lag was 1.0 to 1.3 s.

| detector | worst lag after kill -9 | after SIGSTOP | after SIGTERM |
|---|---|---|---|
| Own heartbeats; a merger, the relay, the coordinator | 1.55, 1.59, 1.84 s | 1.70, 1.42, 1.39 s | 1.03, 0.67, 0.93 s |
| Kafka's classic group protocol, cooperative, 6 s session; two runs | 8.00, 7.25 s | 7.70, 7.08 s | 1.29, 1.16 s |
| Kafka's newer consumer protocol; one run | 50.4 s | not run | 2.49 s |

With own heartbeats the roles had moved 0.58 to 0.83 s after a kill or a stop, and 0.01 to 0.15 s
after SIGTERM. The group trial is commit 3fa4621 (`-Dtidemark.group.protocol=classic` or `consumer`).
It gave each shard and the relay a partition of an empty topic, and left the coordinator and the
readers to own heartbeats. It was removed in 58e83fc.

## Why own heartbeats
A stock broker allows no classic session under 6 s, and under the newer protocol the broker alone
sets it, to 45 s. No client setting gets near the target. The group would also not have covered
reader slots or nodes that are cut off from the source.

## Under a heavy load
At commit 06d3cb0, with 4,000 tables in a shared topic and 1 GB heaps, the load was asked for 60,000
writes/s. Other work held the machine at a load average of 80 to 170, and the store took only 13,000
to 70,000 a second, typically 35,000. With no fault the worst lag was 1.7 s. One run each:

| victim | roles moved after kill -9, SIGSTOP, SIGTERM | worst lag |
|---|---|---|
| a merger | 0.91, 0.76, 0.01 s | 3.86, 2.15, 1.28 s |
| the relay | 0.62, 0.79, 0.02 s | 3.30, 3.62, 2.53 s |
| the coordinator | 0.95, 1.13, 0.17 s | 2.49, 2.84, 1.95 s |

Detection did not suffer, and no live node was suspected, but three of the nine missed 3 s. The rest
of the time went to the successor's start and catching up, on a machine with no core to spare. This
run neither shows nor rules out the target on an idle one.

With 16 cores to themselves, the same faults stayed under 2 s on the store. On PostgreSQL a relay's
failure cost 2.6 to 4.1 s, even a clean stop, as the server decoded its log again from a restart point that
it writes every 15 s. With one each second that fell to 1.1 to 2.0 s. A relay that was cut off cost
2.9 s, and 2.5 s once a test connection got 0.7 s and not 1 s.

## After detection
At 0.2.0 detection was no longer what missed the targets. `FailoverBenchmark` at 60,000 writes/s, and the
fault tests, showed where the rest went. [Faults](../docs/faults.md) has today's table.

| miss at 0.2.0 | cause | change | now |
|---|---|---|---|
| A clean stop of PostgreSQL's relay cost 1.1 s | The old relay stopped at the decree. The new one then connected, ran its checks, and sent the last two rounds of 200 ms again. | The old one works until its connection is ended, and the checks come before that (e55a467, 8673813). Rounds of 50 ms (0b16a7e). | 0.4 to 0.7 s |
| A merger cut off from Kafka cost up to 3.8 s (fault tests, on a busy machine) | With only the replies lost, its producer still sent five beats. | One request in flight (42fd1bc). | 0.9 to 1.4 s at 60,000 writes/s |
| A relay whose replies were lost stayed for 60 s, while the slot stood still | Commits still arrived, which passed for proof of reach. | The server's request for a reply withdraws that proof (8673813). | Replaced after about 4 s. Lag reaches 3.6 to 3.8 s. |
| A failover during a very fast copy cost 5 to 9 s | The successor merged every chunk of the last 2 s again, perhaps in a cold JVM, and its planner waited for the whole progress topic. | A busy shard saves twice a second (42fd1bc). The planner does not wait, and nodes rehearse (e55a467). | See below. |
| Shards that a woken node got back stood still for 0.7 to 0.9 s | It got them at its first beat, and could start them only after a current decree. | It counts as cold until then (0b099b5). | 0.2 to 0.4 s on the store, and 0.3 to 0.8 s on PostgreSQL |

The changes in one row were measured together, so their shares are not known.

**The very fast copy was not reproduced.** On one machine with 16 cores the benchmark copies 100 to 400 MB/s,
also with few writes or without flushes. There a merger's death cost 1.8 and 2.0 s before these changes
(5e25c56) and 1.7 to 2.4 s after, beside 1 s without a fault. So it shows no gain from the more frequent saves, and
says nothing about gigabytes a second.

**The lost replies still miss 3 s.** The successor sends everything since the last confirmation again, and
through the benchmark's proxy PostgreSQL sends only about 1.4 times as fast as it is written. Turned down: a
shorter `wal_sender_timeout`, which would also end a lone node's connection in a long pause; and starting at the
journal's head, which would skip the transaction by which a relay knows a restored source.

## Cold JVMs
A node that has never merged takes a second to load and compile that code, and the shards that it takes
wait. That is every newcomer, every replacement in an upgrade, and every standby in a large cluster. A
rehearsal (`Understudy`, `ShardMirror` and `Shredder`, about 300 lines) recovers and merges other nodes' shards
first, and drops the output.

In one build, every other node that started skipped it. This is the worst lag when the node took its
share, at 60,000 writes/s:

| | cold | rehearsed | no fault |
|---|---|---|---|
| following 4,000 tables | 1.06, 1.25, 1.13 s | 0.28, 0.28, 0.35 s | 0.16 s |
| beside a copy | 2.11, 3.15 s | 1.31, 1.51 s | 1.02 s |

So it stays. Without it a clean stop towards a fresh node misses 1 s, and a takeover beside a copy can miss 3 s
before detection is counted. Its cost is that a newcomer gets shards about 3 s later. The JDK's ahead-of-time
cache was not tried: it needs a training run for each build, and holds no compiled code.

Plain batches changed the takeover, so we measured again before 0.4.0, hoping to delete it. The two builds were 3a01c6d, and the same with
`TakeoverWarmUp` marked as done from the start. They ran alternately, three times each, on an idle machine with 32 cores, as
`FailoverBenchmark /tmp store 4000 30000 stop-merger kill-merger`. All six runs were exact.

| worst lag, ms | cold | rehearsed |
|---|---|---|
| A new node takes its share, twice in each run | 1,148, 1,072, 932, 1,071, 1,215, 922 | 537, 480, 427, 397, 344, 337 |
| A clean stop, towards nodes that are already merging | 435, 334, 357 | 258, 261, 266 |
| A death, towards the same | 1,015, 1,044, 983 | 1,082, 1,005, 971 |

It still saves about 0.65 s at each handover to a new node. Four of the six cold handovers miss the target of 1 s for a planned move, and none of the
rehearsed ones does, so it stays. A deployment that cared only for the 5 s of P5 would not need it.

## Many nodes
Processes started by `up` on one machine, with 100 tables and at most 1,000 writes/s. The second run
had 40 nodes with 256 MB and the rest with 32 MB. It aimed at 1,000, but only 308 had started in the
two minutes that it had, as other work held the load average over 200.

| nodes | an idle node's share of a core (lower quartile) | threads | memory (PSS) |
|---|---|---|---|
| 40 | 1.5% | 17 | 83 MB |
| 308 | 1.6% | 17 | 57 MB |

A decree was 795 bytes. Then 100 nodes were killed at once: the coordinator, the relay, one deputy
and the owners of five shards among them. One election followed, and every role had moved after
2.7 s. The worst lag was 7.6 s, against up to 5.7 s before the kill on that machine. Neither run
checked the output. 1,000 nodes have run only in `MembershipTest`, in simulated time.

## A node that is cut off from the source
The first version waited 1 s before doubting, gave a test connection 2 s, and passed each step on
with the next regular beat and decree. Recovery took 5 to 10 s (load average 100 to 190). With 0.6 s,
a timeout of three times the node's quickest connect, and no waiting for rounds, `NodeFaultsIT` took
1.8 to 2.6 s on both sources (load average near 50, so part of the gain may be the quieter machine).

## What makes a one-second timeout safe
The usual objection is that a stalled broker makes every node look dead. So the clock on which
silence is measured advances only when the listener's own writes come back promptly through the same
partition. In the group trials, at load averages over 150, own heartbeats ran alongside and declared
five nodes dead: the five that had been killed or stopped.

## What the simulation found
The rules do no I/O, so `MembershipTest` runs them over simulated logs and checks the connection
limit after every tick. It found three faults in the first version:
- An heir took its departed predecessor for an idle node, and gave it shards.
- A successor did not know about readers that had lost their slots but not yet closed their
  connections, and gave the slots out again. Decrees now list them.
- A node that came back after a partition read old decrees, took them for current, and opened
  connections that were no longer its own. After a break, a node now waits for a later decree.

## Turned down without building
- Every node reads every beat: traffic per node grows with the cluster.
- Each node tests the source when it starts or is in doubt: a thousand nodes would break
  `source.max_connections`. A node only opens a socket at start-up, and the coordinator lets one
  node at a time make a test connection.
- A timeout on the log's connection: a huge transaction is as silent as a broken network, and
  restarting the relay would begin that transaction again, for ever.

## The times of 0.3.0
These were taken with `FailoverBenchmark` on 16 cores of a shared machine, before plain batches. A cell gives the store first and PostgreSQL second.

This table gives the worst time from a commit to a `read_committed` consumer, in seconds. Four nodes with 1 GB heaps followed 4,000
tables into the shared topic. With no fault, the figure was 0.1 to 0.2 on the store and 0.2 to 0.3 on PostgreSQL 18.
Each cell spans all of its runs, of which there were at least two.

| fault | relay | coordinator | merger |
|---|---|---|---|
| `kill -9` | 1.0 to 1.2 / 1.2 to 1.4 | 1.0 to 1.3 / 1.2 to 1.3 | 0.8 to 1.2 / 1.1 to 1.7 |
| Frozen | 1.0 to 1.2 / 1.3 to 1.5 | 1.0 to 1.1 / 1.1 to 1.3 | 1.0 to 1.1 / 1.1 to 1.3 |
| Stopped with `SIGTERM` | 0.2 to 0.4 / 0.4 to 0.7 | 0.3 to 0.4 / 0.5 to 0.6 | 0.2 to 0.3 / 0.4 to 0.5 |
| Cut off from Kafka, both ways or from its replies | 1.0 to 1.2 / 1.1 to 1.7 | 0.9 to 1.1 / 1.1 to 1.4 | 0.9 to 1.4 / 1.0 to 1.4 |
| Cut off from the source | 1.6 to 1.8 / 2.1 to 2.4 | 0.2 to 0.3 / 0.3 | not run |

The shards on other nodes stayed under 0.4 / 0.7 s, unless the relay had failed. When the failed node
returned and took its share again, lag stayed under 0.7 / 1.1 s.

**One fault misses the target of 3 s.** If only what the relay sends to PostgreSQL is lost, lag reaches 3.6 to 3.8 s, because the
successor must send again all that was not confirmed. The proxy that makes this partition also slows that down.

A new relay makes PostgreSQL decode its log again from a restart point. Tidemark has one logged each
second, which needs PostgreSQL 16 or later. Without that, the failure of a relay can cost
[over 3 s](#after-detection).

A copy adds to these times. While 64 tables of the store were copied at 100 to 400 MB/s, the worst lag was 1.0 to 1.2 s with no fault,
1.0 to 1.6 s after a clean stop, and 1.6 to 2.4 s after a death or a freeze.

A machine that dies closes no connection, so Kafka has to notice the silence. In six freezes of one broker among three, at 10,000 writes/s,
Kafka took 8.0 to 11.1 s to give the broker up. The worst lag was 9.5 to 15.1 s, which is 1.1 to 4.1 s more, and no role
moved. After that, lag stayed under 0.8 s while the broker was away, and under 1.3 s at its return.

## Details, as built

### How nodes talk

Each node sends the coordinator **beats**, which show that it is alive. The coordinator publishes the **cluster state**, which says
which node has which role. It also names four **deputies**, the nodes that are first in line to succeed it.

| topic | written by | read by | holds |
|---|---|---|---|
| `<name>._lead` | the coordinator, 5 times a second | every node | Cluster states and elections. |
| `<name>._beats` | a node with a role 5 times a second, the coordinator 10 times, any other once | the coordinator | Beats, with each node's load and errors. A record with no value tells `status` that a quota has silenced a node. |
| `<name>._mail` | planners and readers | nodes with a role | Read tasks and their reports. |

Records expire after five minutes, by the broker's clock. Nothing in these topics decides the
output. What a node other than the coordinator reads and writes does not grow with the cluster.

### Failures

| event | what happens |
|---|---|
| A node dies, freezes or loses Kafka | After 0.8 s of silence its roles move, and the coordinator ends its connections to the source. Nothing else moves. |
| The coordinator dies, freezes or loses Kafka | After 0.4 s its first deputy writes to `_lead`, to see that Kafka works. If the coordinator is still silent 0.4 s later, the deputy writes a claim to succeed it. Other nodes try later, in turn, and the first claim in the topic wins. The winner leaves all other roles where they are. |
| A node gets SIGTERM | The node asks for its roles to be moved, works until they are (0.7 s at most), and exits. A relay works on until its successor has taken the log from it (1.5 s at most). A coordinator names its successor. |
| A node wakes or reconnects | It starts no role and opens no connection until it hears a current cluster state. Then it gets a share like any newcomer. If it was only slow, the coordinator allows it longer silences for the next 30 s. |
| A node cannot reach the source | When the source has been silent for 0.6 s (5 s for a read), the node makes a test connection. That may take three times as long as its quickest so far, but between 0.7 and 2.5 s. If it fails, the node gives up the roles of relay, coordinator and reader. It keeps its shards, which need no source. The coordinator ends its connections. It gets reads again once a test connection works. |
| PostgreSQL's log still arrives, but the relay's replies do not | After 2 s the server asks for one. The node takes that for silence, and goes on as in the row above. The relay's connection sets `wal_sender_timeout` to 4 s for this. |
| No node can reach the source | Nothing moves. `status` shows the error. |
| A broker dies and closes no connection | While any request has waited for over 0.5 s, the node asks the other brokers about it. Once Kafka has given the broker up, waiting requests are sent again, and new clients avoid it. No role moves in the next 4 s. |
| A node cannot reach one broker, which the others count as alive | Each node asks every broker a small question once a second. After 10 s with no answer from one, the node gives up all of its roles, unless no other node is better off. `status` and `/healthz` name the broker. It gets work again at the first answer. |
| A node's disk fails its relay or a merger | Its work moves to other nodes, unless their disks have failed too. `status` and `/healthz` show the error. After a minute it tries a spill of 16 MiB every 10 s, and gets work again once that succeeds. Each new failure doubles that wait, up to 32 minutes. |
| The link to Kafka is slow | A request is given up only when none of its bytes has moved for its time limit, so a large row takes as long as it needs. |
| A role meets a passing error, such as a lost connection | It starts over on the same node after 50 ms, and that wait doubles with each failure, up to 1 s. `status` shows the error from the second failure. |
| A shard has run for twelve hours | It starts over on the same node, which keeps Kafka from forgetting its producer epoch, and logs that this is no fault. |
| A node meets a bug | The process logs the trace and exits 1. Run nodes under a supervisor that restarts them. |

### Balance

The coordinator spreads the roles by their weight. A shard weighs a tenth of a core plus what its thread has been using. The relay weighs two tenths
plus its use, so its node gets fewer shards. Shards move in three cases only:

- Their node is gone. Each goes to the lightest node.
- A node joins, and after its rehearsal takes shards from the heaviest until it has its share.
- The load is so uneven that, after a move, the new node would still be 0.4 of a core lighter than the old one was. At most one shard moves
  for this reason every 30 s.

A JVM that has just started needs about a second for its first takeover, as it has yet to load and compile that code. So a new node first
**rehearses**: it recovers and merges three of the other nodes' shards, and throws the output away. That takes about 3 s, and the node gets no shards until it
is done or 10 s have passed. If another node dies meanwhile, the new one gets its shards only if all others are clearly busier. In a cluster with over twice
as many nodes as shards, only the coordinator's four deputies rehearse, and these are idle nodes if there are any.
