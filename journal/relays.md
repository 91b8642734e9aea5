# One relay or two

## The problem
Every change passes through the relay, so when it dies all tables wait until that is noticed and a
successor has taken the slot. Mergers drop repeated entries anyway, so a second relay on a second
slot could run all the time and hide the pause.

## Options
- **One relay, with failover.**
- **Two at once** (commit 934b838, PostgreSQL only). The coordinator's node, which the balancer keeps
  apart from the relay, runs a second relay on a slot of its own. Each still fails over.

## Figures
`RelayTrial`, in that commit, runs one cluster with one relay and with two by turns, three times
each: PostgreSQL 18, one broker, 4 nodes, 8 shards, 20 tables, 5,000 writes/s. The checker found the
whole output exact, with no gap, after 936,645 changes and 12 faults. The 32-core machine was shared
(load average 99, falling to 58), so lags are high and noisy.

Worst lag is the greatest age of a shard's committed progress after the first relay's node is struck.
Progress is reported every 200 ms, which is part of that age.

| | one relay | two relays |
|---|---|---|
| kill -9: worst lag of other nodes' shards | 1.65, 1.66, 1.39 s | 0.77, 0.69, 0.39 s |
| kill -9: of the victim's own shard | 1.42, 1.60 s; it had none | 1.19, 1.45 s; it had none |
| SIGSTOP: of other nodes' shards | 1.91, 2.15, 1.46 s | 0.73, 0.66, 0.48 s |
| SIGSTOP: of the victim's own shard | 1.60, 2.00, 1.46 s | 2.00, 1.10, 1.16 s |
| steady lag, p50 | 452, 364, 321 ms | 376, 371, 195 ms |
| steady lag, p99 | 641, 510, 503 ms | 554, 536, 302 ms |
| CPU of PostgreSQL's log senders in 6 s | 0.80, 0.85, 0.85 s | 1.57, 1.64, 1.74 s |
| journal written in 6 s | 8.0, 8.0, 8.0 MiB | 15.8, 15.9, 16.0 MiB |

Two relays do hide the death of one: other shards' worst lag falls by about a second, to near its
steady level. Steady lag fell with the machine's load from run to run, and shows no clear difference.

## What a second slot does to gaps
A batch's floor says that no relay will send anything at or below it again, and a merger whose cursor
is below the floor declares a gap. With one slot, the floor is that slot's confirmed position. With
two, neither relay can say that alone. `TwoSlotsTest`, in the same commit, shows three cases:
- A new second slot starts at the end of the log, ahead of the first. With its own floor, its first
  batch declares a gap that is none, and every table is repaired.
- So the trial's second relay sends no floor. Its batches are refused until the first relay has
  filled the hole.
- If the first slot is lost, its successor still declares a gap, though the second could fill it. That
  is safe, but gives up what a second slot could offer.

The right floor is the lower of the two slots' positions, which each relay would have to ask the
source for. The check for a restored source would need new thought too: it takes a shard's last batch
for its furthest, and that may now come from the slower relay. The trial did not test a restore.

## Why one
One relay already stayed under the 3 s target here. Two would gain a second in a rare event, and not
for the shards on the dead node, which wait as long for a new merger. For that they would double,
at all times, the source's decoding and the journal that brokers store and mergers parse. They would
also give the source a second slot that can hold its log back.

This was measured at 5,000 writes/s with short transactions. A successor decodes again from the
oldest open transaction, and under a heavy load failover has [missed 3 s](failure-detection.md).
Where that matters more than the source's CPU, two relays would be worth another look.
