# A broker that dies silently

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

On separate machines, three silent brokers cost 15.1, 16.5 and 18.0 s, of which Kafka needs about 9. The rest is
not accounted for. On one machine, three freezes cost 12.6, 13.5 and 17.0 s. Two shards changed over to the spare in those;
`SilentBrokerIT` brings that about at will. Writing markers needs the right to alter the cluster; without it the shard waits
the 30 s.
