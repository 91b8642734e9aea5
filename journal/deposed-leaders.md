# A broker that does not know that it was replaced

## The problem
On separate machines, one of three brokers was cut off for 25 s. Six seconds after it came back, a merger
was told that its journal had no such offset, and its tables were emptied and copied again. Nothing had
been lost. Trims in the same seconds were refused as out of range, so the broker was answering from its
old copy, as the leader that it still took itself for.

Staging and the catalog were already safe from this. Reading the other paths found a worse case: such a
broker could hand a new owner an **old checkpoint**, and committed records would be emitted again.
`MovedLeaderIT` freezes a leader, commits elsewhere and wakes it. Before the fix, it got the old one.

## Options
- *Believe a loss only after some seconds.* A broker that reaches clients but not its controller stays
  wrong for as long as that lasts.
- *Write first, as staging does.* A deposed leader can take no write. But a journal and a table's topic
  have no room for a record that means nothing.
- *Ask two brokers who leads, and take the later answer.* Chosen. It is done before a checkpoint is read,
  before a journal is called lost, and before a transaction that seems open is ended. It costs two
  requests, and none with a lone broker.

## What is left
Two brokers that are both out of date could still agree. A repair that reads its output back from a
deposed leader for over a second takes it for lost, which costs a fresh copy, or fails a `debezium` table.
