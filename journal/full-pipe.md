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
and grows only while it is used. [lag-under-load.md](lag-under-load.md) tells how its limits were set.

## One partition
A follower's connection has a window of 126 KB. With a round trip of 5 ms, one TCP stream with those buffers carried 16 to 25 MB/s
between the brokers, and 50 to 153 MB/s with the system's own. That is the roofline of one partition: about 240,000 rows of 104 bytes a second.

The partition got 13 MB/s. A sender's turn began with one batch alone and ended with an empty pipe, and other partitions' batches
waited for all of it.

| option | |
|---|---|
| `acks=1` for all but a turn's last batch | Not built. Upload and validation would no longer overlap, and a new leader would cost a takeover. |
| Join a backlog's batches across commits | Not built. A saved offset would then lie inside a batch. |
| **Write a backlog in the background, and let up to four turns be unfinished** (fab4e458) | One table of 8.7 million rows took 46.8 s instead of 77.6 and 72.7, at 25 MB/s. |

On other machines, whose connections carried 27 to 55 MB/s, it took 65 and 58 s, at 17 to 19 MB/s. Our guess was the allowance of chunks, and the
log showed otherwise: two batches were nearly always in flight. A batch spends about 90 ms a megabyte on its way to the leader, in validation and
in replication, and only a third of that on the followers' connections. With three in flight, and a larger allowance for a shard that copies alone (e2149597), it took 46 and 49 s.
The two changes were not timed apart. In the first of those runs the broker refused a few batches that had overtaken another. Where a batch is fast, as on one machine,
two stay the limit, since [a third was slower there](copy-speed.md).

`Overlap` was not timed against one batch in flight. Alone, a batch of 1.75 MB took 140 to 200 ms, which is about 10 MB/s against 25.

Only fewer bytes could now make one partition faster, and Zstandard has few to give. These are bytes and µs for an `order` row as `json`:

| level 1 | its best window, hash table and match length | level 5 | level 9 | level 13 | level 16 | level 19 |
|---|---|---|---|---|---|---|
| 104, 0.9 | 102, 0.9 | 112, 10 | 106, 27 | 103, 148 | 95, 329 | 91, 684 |

## Counting a chunk until it is stored
In the trial that change gained nothing at first: 126 and 114 s, against 107. Logging every chunk showed why. The largest table's batches took 250 ms,
its partition was empty half of the time, and yet each chunk "waited" 1.7 s. Most of that was the commit, whose five replicated
writes pass through the other, busy leaders. With a lower floor for the allowance that table fell to one chunk, and the trial took 227 s.

So a chunk now counts only until Kafka has stored it (3b76725b). The largest table's partition then never ran empty, and the trial
took 133, 125 and 112 s. The first of these had 12 to 19 MB/s between brokers. One run in between is of no use: one broker's host was overloaded,
and its connections carried 4 to 8 MB/s.

The trial's output is about 3.9 GB. Three leaders at 16 to 25 MB/s need 52 to 81 s for it, after 8 s of start-up. For the first 25 s
the brokers are also making 4,000 topics, and each batch of new tables puts a shard's turn into a transaction.

## Many brokers
On 24 stock brokers, 48 tables went at 580 MB/s with a third of the cores idle. `ss` showed that each leader replicated over exactly two
of its 23 possible connections, because Kafka gives all of a leader's partitions the same followers. Three brokers led nothing, and one led five tables.
So the choice of leaders became a choice of all replicas (13793ea7). [scale-runs.md](scale-runs.md#on-disks-and-stock-brokers) has the runs.

## Details, as built

### Replicas

The coordinator also looks every five seconds, and a merger before its first write to a topic.

A stock follower fetches from each leader over one connection, which often limits a copy. So Tidemark chooses the brokers for
tables of 2 MiB or more when it creates several such partitions together. It spreads their bytes over all leaders and all pairs of brokers,
and puts a partition's replicas in different racks. It does not look at what the brokers hold already. If Kafka refuses the choice, Kafka chooses.
