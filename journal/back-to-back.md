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
