# The load, and when the benchmark's clock starts

## Reaching the rate

The load must put 60,000 writes/s into 4,000 tables on the same machine as the thing it measures.
All figures here come from a 32-core machine that was busy with other work, so they are rough.

**PostgreSQL.** A transaction touches ten tables drawn at random, so the driver's own batching does
not apply, and its statement cache would see a new text each time. Each writer instead prepares one
statement for each table and kind of write, and sends a transaction as one simple query of
`EXECUTE`s: one round trip and no planning. Quiet tables belong to one writer each, or every
connection would hold 16,000 plans. The first version (19dd405) held 59,800 writes/s with fsync on
and a median latency of 2.5 ms.

**The store.** The guess that 48 connections would do for both sources was wrong. They reached
100,000 writes/s, and thread dumps showed 191 of 192 connection samples waiting, not working: the
limit was one commit in flight for each. With up to 200 connections (a1d1423), 60,000 writes/s had a
p99 of 21 ms, and single seconds reached 134,000. Pipelining on fewer connections was not built, as
it would have needed a second, asynchronous path that PostgreSQL's writer cannot share.

## The clock

The peers' figures run from the first record to the last. That rule would flatter Tidemark on a tie
or a table with no index, where the whole scan comes before the first record. So the clock starts
when a table is first seen to be `copying`. Big tables are filled under names that the pipeline leaves
out and then renamed, so that the copy begins on a cluster that has already formed.

A drain has the same trap: the relay can be far ahead before a merger reports its first change. Its
clock starts when a node is made the relay, and counts the whole backlog.

Under load a copy reads rows that were inserted after it began. Counting them would make a slower
copy look less slow, so only the rows that were there at the start count.
