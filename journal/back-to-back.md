# Batches back to back, and what a commit costs

## The problem, and how we knew

With one partition for a table, each commit drained the pipe, and two fifths of the batches overtook another and were sent twice ([full-pipe.md](full-pipe.md) has the design that did so).
Large tables now have many partitions, so I first timed each step of a commit again. The timers were not committed.

- With 16 partitions, only 12 of about 400 batches were refused. That no longer bound. But a turn with two batches for a partition still waited for replication twice, and storing was three fifths of its time.
- In a trial of 1,000 tables, the senders were never idle, and about four commits in five carried **no output**. Chunks waited behind those.
- A turn with a new topic spent two or three replicated writes' time before it began, as it read the catalog. In a first copy most turns have one.

## `acks=1` for all but the last

`Overlap` is gone, with its threads and spare connections. A partition's batches go one after another on the sender's connection. All but the last ask only for the leader's answer,
and the last ones of all partitions share one request with `acks=all`. `PartitionWrite` has the rules. Why it is safe when a leader is lost:

1. A leader that knows the producer takes a batch only after the one before it, and replicas copy its log in order. So a batch that all have vouches for those before it. Nothing counts as stored until then.
2. A leader that does not know the producer takes any number. So a producer epoch's first batch always waits for the replicas, and a batch vouches only if its offset follows on.
3. Otherwise, or if the next is refused, the unconfirmed batches are sent again with `acks=all`. A broker knows a resend among the last five, so at most four are unconfirmed.
4. If that fails too, the transaction is aborted, as after any other doubt.

`PartitionWriteTest` draws lost leaders, lost answers, refusals and others' records against a model of a partition. The simulator has no requests, so it cannot model this.
`WritesIT` kills a leader that alone has five batches, and the same transaction commits all of them once.

## Options

| option | |
|---|---|
| Keep `Overlap`, and remember its speed | It ends the refusals, and had shown no gain. |
| **`acks=1` for all but the last (chosen)** | One wait for each five batches of a partition. A single partition no longer uploads one batch while the last is validated; that was not timed on a network. |
| `acks=1` for all, confirmed by the high watermark under the same leader epoch while the offsets are written | Not built. It would save the offsets' write. It rests on leader epochs, which prove nothing before Kafka 4.0, so both ways would be needed. |
| Write foreseen offsets and the report beside the records | Not built. A refusal would make the report wrong, and only an abort takes that back. |
| Alternate the main and the spare id | Not built. It hides only the completion. To hide the join as well, the other id must join before the markers are there, and its abort could then land where `CommitScan` expects the commit's marker. |
| Commit busy partitions apart from the long tail | Not built. A shard has one place in its journal, and the tail decides the p99. |

Three small changes came with it:

- Commits that only report are spaced by four times what the last commit took, between 200 ms and 1 s. So while Kafka is slow, an idle shard's position is up to 0.8 s older.
- A shard keeps its last read of the topics' ids, and reads the catalog only for a topic that is missing there or differs.
- Bulk output gathers for 200 ms instead of 100. Batches are encoded ahead from 2 MB, and joined only up to 4 MB, which is under the megabyte that a follower fetches for each partition once it is compressed.

One run each, on 18 cores with a load of 60, of `bench copy brokers=3 stock=on partitions=16 rows=6000000`. All were exact. They show a direction at most.

| | rows/s | CPU s of nodes | of brokers |
|---|---|---|---|
| Before | 565,000 | 44 | 63 |
| `acks=1`, the spacing and the ids | 618,000 | 40 | 49 |
| And the gathering | 674,000 | 37 | 49 |

On 32 cores with nothing else to do, `bench copy brokers=3 stock=on rows=10000000`, in turns and with the timers in both. All were exact. The four changes were timed only together, and not in the trial.

| | rows/s, in the order of the runs | CPU s of nodes | of brokers |
|---|---|---|---|
| 251be29c | 887,000, 867,000, 1,264,000 | 79, 78, 69 | 91, 83, 73 |
| 1cae09e1 | 1,471,000, 907,000, 1,375,000 | 62, 76, 63 | 63, 83, 66 |

The medians differ by 55%, but the ranges overlap, and the very first run had a fresh machine. The later pairs differ by **5 and 9%**, which is the gain that I believe. In the second pair the machine waited for its host.

## Lag with a topic for each table

`bench lag-per-table brokers=3 stock=on` at 1cae09e1 had a p99 of **2.6, 3.2 and 3.6 s**, and worst changes of 3.1, 3.8 and 3.9 s. All were exact. The target of 2 s is missed, and these are no better than the quiet runs in [one-delivery.md](one-delivery.md).
A shard's commit covers about 450 partitions, and the next begins at once. These are means over 5 s at full load:

| step | ms |
|---|---|
| Where the partitions start, for the intent | 3 to 5 |
| Joining them | 100 to 200 |
| Waiting further for the intent | 5 to 36 |
| The records | 250 to 440 |
| The offsets and the report | 130 to 190 |
| The commit's request | 85 to 160 |
| Its markers | 200 to 330 |
| Its completion | 70 to 150 |
| In all | 900 to 1,400 |

The unluckiest change waits for two of the journal's writes of 200 ms, for one whole commit, and for nearly all of its own. So the limit is six replicated writes in a row, none of which takes much under 100 ms beside 4,000 topics.
Saving both the offsets' write and the completion, as above, would give about a fifth, which is still over 2 s. Intents are too small a part to be worth moving.

**The collapse.** One run of f6c05681 on a busy host had a p99 of 30 s. Markers took 3 to 7 s, and over half of a broker's samples were in followers' appends and in writing markers.
That fits what was found in the trial: a new topic's first index entry makes the system fill megabytes with zeros, on the one thread that fetches from that leader. `FirstIndexes` (93a5d459) avoids it.
The three runs above have that change and did not collapse, though their host was far less busy. I did not time it by itself.

Not run: `topics = "shared"`, recovery after an overload, and the embedded broker. `SlowReplicationIT` still takes about 10 s for a row, as its proxy delays most answers twice. The known issue stays.
