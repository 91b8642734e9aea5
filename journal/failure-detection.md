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
