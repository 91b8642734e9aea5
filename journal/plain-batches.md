# Output as plain batches

## The problem
With a topic per table, 4,000 tables and 60,000 writes/s, lag broke the promise of five seconds. A
transaction over hundreds of partitions costs five replicated writes in a row, a marker in every
partition, and three wake-ups of each waiting consumer. [An earlier bound](following-speed.md) without
transactions had looked hardly better, but it sent every 20 ms, which congests replication. It had also
assumed that without transactions a record could come twice.

## The design
Table and `early` records go as idempotent batches outside any transaction, under the producer id and
epoch of the shard's transactional id. A small transaction follows with the checkpoint and the report. What
an owner wrote after its last commit is its **tail**. Output is a function of the journal and the staged
chunks, so a successor makes the same records again, and has only to leave those out.

| rule | what breaks without it |
|---|---|
| A commit is asked for only when all batches before it are stored. | `progress` runs ahead, and a crash leaves a hole. |
| A successor first commits over the partitions of all tables that the saved state has started. A new epoch alone tells only the coordinator; the marker tells the partition. | The old owner writes on. |
| It reads each partition from the saved offset until it finds its own marker, and commits again where there is none. | Kafka skips the marker of a partition without a leader, and the old owner writes on there. |
| It leaves out what it has read, and commits nothing until it has made all of that again. | Records come twice, at once or after a second takeover. |
| Output that a replay would not make again, and the first records of a new shape, wait in a transaction. | A successor with a slower clock jumps to a lower `seq` than a `truncate` that was seen. A record precedes its schema. |
| Plain batches leave only for 30 s after a commit was begun that then succeeded. | A partition forgets the epoch, by expiry or a trim, and takes an old owner's batch. |
| A successor with another producer id waits that time out, twice over. | Epochs run out or the id expires, and its markers shut nobody out. |
| Where records may have been deleted from a tail, or a tail is not made again alike, the lane gets a `truncate` and a fresh copy. | A record comes twice, or never. |
| After a loss of journal, the merger goes on above every tail. | `pos` falls. |

## Options that were turned down
None of these was built.

- **Find tails by reading each partition backwards, with no saved offsets.** An emptied partition then
  cannot be told from one whose tail was deleted, and retention empties idle topics all the time.
- **Count records instead of comparing `seq`.** It needs only batch headers, but cannot notice a replay that differs.
- **Fence each partition only before its first use.** Under a skewed load nearly every turn of the first minute
  meets a new partition, and waits for a transaction. A loss of journal needs all tails at once anyway.
- **Fence with the first batch, and check its offset.** That finds a repeat only after it has been written.
- **Abort the fencing transaction.** A commit fences as well, and can carry the note that makes older
  releases refuse the shard and tells the next successor the producer id.

## Measurements
The setting is that of [the benchmarks](figures-0.4.0.md#lag), which have the final figures. Each number is one run's p99 in ms.
Other trials shared the network, which changed from minute to minute, so only runs in one row compare.

| brokers' socket buffers | what was compared | |
|---|---|---|
| Kafka's own | 0.3.0 | 11,370, 5,698, 6,431 |
| Kafka's own | Plain batches, LZ4 and then Zstandard | 1,263 and 1,373 |
| Kafka's own, later | Plain batches, with various gaps and codecs | 7,508, 7,463, 1,162, 5,616, 10,723, 10,617, 6,787 |
| The system's | 0.3.0, while the network was at its busiest | over 19,000, twice |
| The system's | Gathering for up to 250 ms and 400 ms | 646 and 822 |
| The system's | Compressing batches from 512 bytes and from 4 KB | 646 and 1,078 |
| The system's | Batches of up to 1.8 MB and 8 MB | 646 and 666 |
| The system's | Plain batches and transactions, the same build | 722 and 2,640 |
| The system's | `shared`: 0.3.0, plain batches, and this release's transactions | 198, 82 and 268 |

One broker that syncs gave 0.3.0 over 36 s, and had not caught up when the run ended.

**The slow runs are not fully explained.** In them each replicated write took about 400 ms instead of 90, the brokers were mostly idle,
and the journal went in turns of 3 to 4 s. Kafka's fixed buffer holds two of this network's packets, and the followers' sockets counted
thousands of drops. The clean runs with Kafka's own buffers were not repeated on the final code.

Our guess was that a journal that has fallen behind stays there, as a fetch carries only one batch of over 1 MB. It was wrong: after a
kill the journal caught up either way, and the worst lag was 3.0 and 3.2 s with large batches, and 3.5 and 3.4 s with batches of 1.5 MB.

The journal now has the output's compression, since replicated bytes are the limit. That was not measured by itself, nor was its cost
when a backlog is drained. Each broker uses 2.7 to 3.1 cores at this load. Of a change's 440 ms, about 90 go to the journal,
125 to gathering and 120 to storing the output.

## What the simulator found
The first thousands of seeds passed. A run of 50,000 then failed 9, all after a tail had been deleted, and a run with only
such faults found a third cause.

- After a loss, the merger went on above the tails that it could read. Deleted records may have gone further, so it now goes on above the journal.
- A lane that was given up inside a transaction had its held record written as the last at its position.
- A commit inside a transaction let the next successor take the dropped records for sent.

With those mended, 25,000 seeds passed. Two planted shortcuts were never caught. One showed that a loss may be answered while catching up, so
that rule is gone. The other writes the `truncate` after a loss as a plain batch. A successor copes with that unless its clock is behind,
which the simulator does not model, so the rule stays without a test. Withholding the `truncate` after a restore has no planted shortcut either.

A review found that fencing every routed table put markers into other programs' topics, as a route exists before its topic is checked.

## Closing the cases of repeats
The first version let a `read_committed` consumer get a record twice in the cases below. Transactions had none of them, as
a partition asks the coordinator about each transaction's first batch. The simulator had been told to leave them out, and now has each.

| case | rule |
|---|---|
| A replaced owner writes to a topic that was made again, or to a new replica of an emptied one. | Batches name the topic's id. An owner asks the coordinator before it uses an id or a leader that it has not used, and after 2 s without news. |
| It freezes between its check and the send, until producer ids expire. | The last check comes once the connection stands, and the broker closes that after ten idle minutes. Brokers whose ids expire sooner get transactions. |
| An acknowledgement is lost, and the resend meets a replica that lacks the first copy. Nobody had noticed this one. | The owner stops, and its successor finds the tail deleted. |
| A new table's topic is made again before a commit has named it. | The commit of a table's schema names its topic, and no plain batch goes to an unnamed one. |
| The epochs run out while the checkpoints are lost, so nobody knows of the old id. | The last 64 owners of an id fence as usual, but keep to transactions, for a minute each. |
| A `debezium` table's tail is deleted. It had its records written again, as it has no `truncate`. | It is given up like any other, and needs `resnapshot --fresh`. |

The rule for resends first compared the new replica's start with the saved offset alone. Once the simulator deleted tails just as their acknowledgements
were lost, 4 of 4,000 seeds had a repeat, as that offset could be from an earlier topic of the name.

A write can name a topic's id only from Kafka 4.1 on, so 3.7 to 4.0 went back to transactions, and to their lag. On those, a request that is
held up while its topic is made again would be stored. A limit on the age of records' timestamps would have the broker enforce the lease,
but it needs `CreateTime` on every topic and clocks that agree, and it stops nothing within the limit. It was not built.

## What is left
A broker takes any plain batch from a producer id that it does not remember, whatever its epoch and sequence number, and a write carries
no leader epoch. So one case cannot be closed without transactions: a request is held up, in a frozen process or in the network, while its
shard is taken over, all the partition's records are deleted, and the broker loses its replica and leads a new one, all without a restart
and before it closes the idle connection. So transactions are [the default again](bugs/held-up-request-repeated-records.md).
