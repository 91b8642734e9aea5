# A copy that gets faster with every machine

## The problem, and how we knew

At its defaults 0.5.0 sends a table through one merger to one partition, and has 8 shards whatever the database. One partition with three
stock replicas takes about 40 MB/s over a network, so 6 TB need 42 hours. Four nodes of one core copied one table 1.6 times as fast as one:
the merger's node was busy for 13.5 of 14 s, and the others for 3 to 4.5. Warm, a row costs 9.3 µs in source, nodes and brokers, and a program
that only reads, encodes and produces costs 4.5. So less work can give twice the rate at most. The rest must come from more partitions and mergers.

## The design

**A lane stays the unit of output:** one partition, one `seq`, one digest, one debt. Everything that makes a lane exact then holds for any number of them.
What changes is how many there are, who chooses that, and what each costs.

1. **Width follows the data.** A new pipeline takes its `shards`, and a budget of busy partitions, from the database's size. A table gets its share of both,
   so all large tables end at about the same time, and thousands of tables add at most that budget to Kafka's partitions. A small table keeps one partition.
2. **A shard may own several lanes of a table.** Partitions lift Kafka's limit, and shards lift the nodes'. They are different numbers.
3. **A change is journaled for the shards that need it,** which are those of its old and its new row.
4. **A table keeps one order.** Its records say where they stand by epoch, position and number within the commit, and the client merges lanes by that.
5. **A commit does not drain the pipe,** and an idle table costs nothing for each chunk or commit.
6. **A row is touched as few times as its format allows.**
7. **Growth is a move.** More partitions are a new version of the placement. More shards begin at a mark, with blank checkpoints, and existing tables stay.

| turned down | why |
|---|---|
| One lane that writes to several partitions | A `seq` could no longer show a hole to a consumer of one partition. Debts, digests, read-back and parking would each need a second form. |
| Lanes by range as the only way | A scanned table has rows of every lane on each page, and bounds go stale. It is measured against the hash in its own file. |
| No staging | It gains 1.5 of 9.3 µs, and needs three more rules to keep a resend's bytes. It comes last, and only if CPU binds on many machines. |

## Invariants

- **W1.** Output is a function of the journal and the staged chunks. Sizes, heaps, clocks and the number of nodes decide only what is recorded in the catalog or a mark.
- **W2.** Within one placement a key has one lane. The leaves of a family agree on it.
- **W3.** A shard gets at least the changes of its own lanes, and its output does not depend on which others it gets. A relay that cannot prove a row's lane sends it to all of the table's shards.
- **W4.** Sorting a table's records by epoch, position and number, with each lane in its own order, gives the source's order. After any whole position, the sum of the lanes is the table.
- **W5.** A commit is acknowledged only once every record before it is on all in-sync replicas. Records that overlap it belong to a later commit, and are never visible before it.
- **W6.** A pipeline that an earlier release began keeps its shards, its partitions and its records' bytes, unless its config says otherwise.
- **W7.** Every queue is bounded by a share of the heap, whatever the number of lanes and shards and the size of the table.
- **W8.** The copy yields to live changes and to the source's writers only for waits that it causes.

Each step has a file of its own, with what it gains by itself.
