# Very large rows and very long transactions

## The problem
A 256 MB node ran out of memory on one update of a 32 MB row, and on 8 MB rows in four shards at once.
Each budget was kept, but each let one row exceed it, and a row was held in up to six forms.

## Options
- **A limit low enough for all roles at once.** That is about 5 MB for a change at 256 MB, and every
  larger one would become a gap.
- **Cut large rows into pieces in the journal and in staging.** That is a new format for both, and an
  output record must be whole anyway.
- **Take turns.** Chosen. Whoever allocates more than an eightieth of the heap first takes the node's
  one turn, and keeps it to the end of its step. Smaller buffers pay one comparison.

Neither of the first two was built. Taking turns was not enough by itself:

- A broker sends a record whole whatever a fetch asks for, so the turn must be taken inside Kafka's
  client, as it sizes its buffer. That needs reflection.
- What outlives a step must be small. A sorted run now reads a huge image only when asked for it. The
  change that each lane holds back, until it knows whether it is the last, is copied or goes to disk
  at the end of its batch: it had pinned that whole batch, for each table in the transaction.

`LargeRowsIT` runs eight tables in eight shards through one node, in each format. At 256 MB, rows of
32 MiB passed three times of three as `json`. As `arrow` and `debezium` the node ran out of memory in three
runs of six, while it repaired them. Heap dumps showed two idle connections that each kept their last
answer of 32 MB, and a batch's buffer that was taken while the `arrow` codec still held its copies. With
both mended, six runs of six passed.

## A transaction that takes too long
Kafka aborts a transaction after 15 minutes, so a source transaction that took longer was emitted
again for ever. Now the merger commits inside it after a quarter of that time, with its place but no
state. A successor replays up to that place as usual, which also brings back the rows that an `arrow`
record was waiting for.

The first version broke six simulator seeds in an unfinished run of 300,000. Most had lost data just before the
transaction, so no replay led to the committed place. Such a commit now says so, and a successor copies
the tables again. Doing that after any unsaved change was the wrong fix: it failed `debezium` tables.
