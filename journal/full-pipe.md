# Keeping Kafka's replication busy

## The problem
In the [main trial](../docs/trial.md) 0.3.0 took 310 s, and no machine was a third busy. The guess was that the
copy waited for its own allowance of chunks. That was wrong: with `added_lag_ms = 2000` and Zstandard it took 353 s,
on busier hosts. Samples of the threads had ten of eleven readers waiting for a replicated write.

A stock follower fetches from each leader over one connection with a buffer of 64 KB. On these machines such a
connection carried 36 to 51 MB/s when idle, and 15 to 28 MB/s during a copy, with 15 to 20 ms between fetches. Stock
producers with nothing else to do got this much through all three brokers, beside 4,000 idle topics:

| partitions × batch | 6 × 0.9 MB | 12 × 0.9 | 24 × 0.9 | 12 × 1.6 | 24 × 1.6 | 6 × 6 | 24 × 0.2 |
|---|---|---|---|---|---|---|---|
| MB/s | 55, 49 | 69 | 79 | 68, 54 | 51 | 70 | 45 |

So the roofline is the replicated bytes over 50 to 80 MB/s. [Staging](staging.md) left that path, and what remains
is about 4.2 GB of output: 55 to 85 s, after the 10 s that pass before the first row.

## What was tried
One run each, idle source, on the same machines, whose hosts were busy with other work to a varying degree.

| step | s | what it showed |
|---|---|---|
| One allowance for a shard's tables, and leaders chosen by bytes | 98 | Small tables were not counted, and chunks waited 5 to 10 s for their commit. |
| Small tables counted by their bytes | 118 | Nothing came out for 18 s. |
| All counted until their commit | over 150 | Waits of 1.5 to 3 s. The largest table was left to finish alone. |
| Tables start once their leaders answer | 129 | Rows came after 14 s instead of 29. |
| The shard with the most left aims for 1000 ms, the others for less | 133, 131 | The largest table still ended 30 s after the rest. |
| The largest table's leader gets no other large table | 103 | It ends 15 s after the rest. |

The first row is the fastest, and was given up because it breaks the promise of five seconds.

**The start.** A broker can be tens of seconds behind the others in making 4,000 logs, while any broker's metadata
already lists them. A shard that moved just after the start waited for those leaders for 45 s. Creation now goes at
the pace of the slowest broker.

**The allowance.** It grows while chunks wait no longer than with nothing queued, plus the allowed lag. Three things made
that estimate too high: each new table measured it afresh behind its neighbours' chunks, it was measured again under
the other shards' queues, and an allowance that the brake left unused kept growing. It is now one for each shard,
presumed to be at most 1 s, never taken to be over 3 s, and grows only while it is used.

## Open
One partition took 11 to 16 MB/s here, about half of a connection. A sender's turn begins with one batch alone and ends with an
empty pipe. Overlapping turns should nearly double that, but the first batch is what makes the order of the rest safe.
The largest table alone needs about 70 s at that rate.

The worst lag beside writers still passes 5 s for moments, mostly while thousands of small tables go out. Its cause was not traced.
