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
