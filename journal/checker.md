# How the output is judged

**Problem.** Comparing the final state cannot see a count that is wrong for a while, two errors that
cancel, or a change that is lost and later covered by a chunk. The promises hold at every position,
so the judge has to as well, on runs with millions of rows.

## Options

| option | why not, or why |
|---|---|
| Read the log through Tidemark's own source adapter | A table missing from the publication, or a value decoded wrongly, would be wrong on both sides. |
| Trust the writers' record of what they did | It has no log order, and a commit whose answer was lost has no known outcome. It serves only to show that acknowledged commits are in the log. |
| Judge while the run goes on, in memory | The source runs ahead by as much as an outage lasts, so the buffer has no bound. |
| **Record both sides to disk as 64-bit row hashes, then judge table by table** | Chosen. Memory follows the largest table. |

On PostgreSQL the checker uses `test_decoding` and not `pgoutput`. It needs no publication, which
could break a keyless table's deletes, and it is a second decoder on the server's side too.

## Judging a copy without knowing what is covered

The first plan was to follow the marks and rebuild the covered part, which would have repeated the
merge's geometry and its mistakes. It is not needed. A record may touch only a covered row, so a
touched row must equal the source, and must stay equal until the copy ends. The same rule judges a
first copy and a repair, whose untouched rows are frozen and not zero.

## Placing writes in a window

Sleeping and hoping places nothing, and hooks would put test code into the reader. Marks are visible
on the wire, so a proxy holds the reader's connection there. The test then reads the token out of the
high mark and asserts that it saw the first delete and not the second.

## One checker

The acceptance trials were written from the docs alone, with consumers, decoders and rules of their own. That made two
judges of one output, and each had rules that the other lacked. The tests on real processes never looked at digests, `schemas` or
how soon a gap was announced, and the trials never looked at `ts`.

| option | why not, or why |
|---|---|
| Keep the trials' judge | It knows ten fixed tables and keeps every row in memory, so it cannot serve `bench`, `trial` or `audit`. |
| Keep both, and share their consumers | The rules would still be written twice, and differ. |
| **Keep this checker, give it the trials' rules, and make the writers' record one more source of history** | Chosen. The trials keep their independence of any log decoder, and their failovers. |

The module `checker` depends on no other, so the build enforces what a test did for seven packages. The few lines that read a
config or the store's log are in `lab`. Rules that need to know what a test did apply where it declares its `Causes`.
Each trial ends by withdrawing them and requiring findings, which shows that those rules were in force.

The faults that the short trial planted in its recorded output are now planted in written stories, which take three seconds
and no servers. Those in the rest of its record are still planted there.

The code is no shorter for it. With their tests and `audit`, the two came to 11,600 lines. They now come to 12,100, which includes
new trials of compacted topics, named topics, default settings and a standby on another machine.

Two things were given up. Findings of a trial no longer show a row's values. And a record marked `exact` used to make the
checker compare all lanes of its table. That is not promised, as one shard can have a gap by itself. It now compares
the record's own lane, as the trials did, and the whole table wherever all lanes are exact.

## Wrong guesses

- A low mark's range can be much wider than the chunk that follows it, so "the read that holds the
  pile" was not one read until the pile had a table to itself.
- A reader held for 3 s is raced by another, which won and left the hot window unused. The test now
  holds the racers too.
- A tie that is most of its table is read in one scan, whose runs go to Kafka. The full-disk test
  for readers waited for a spill that never came, until its tie was made a small part of the table.
- Stopping mergers by setting `max.message.bytes` to 1 on the progress topic also refused the
  broker's own transaction markers, which wedged the shards for good. At 90 bytes the markers fit.
- The progress topic is trimmed, and may begin with partial reports. Passing over those only at the
  start was not enough: see [the overloaded run](overloaded-fault-run.md).
- `seq` in `early` jumps after a lost journal, with no truncate there to announce it. The checker
  allows it only to a `seq` that the table's own topic jumped to.

## What the process tests found

The simulator could see none of the first four, as they lie in Kafka or in the adapters.

| fault | what went wrong | fix |
|---|---|---|
| The only broker is killed (one kill in four) | Kafka completed a transaction without writing its markers, and the shard waited for good. | The merger writes lost markers. |
| A node's clock is two hours fast | The broker refused all its records. | Topics take the broker's time. |
| A node's clock is set back | Kafka's network code paused until the clock had caught up. | Links use a steady clock. The stock consumer and admin client still use the wall clock; no test has stalled on them since. |
| The coordinator is cut off from PostgreSQL | A cached answer passed for proof of reach, and failover took 11 to 13 s. | It no longer counts: 3 to 4 s. |
| The journal is lost | Progress went back to an old checkpoint's `seq`, and the first transaction after the gap reached neither topic. | The merger heals before it reports or merges. |

All times were taken on a machine shared with other work, and are noisy.

## Details, as built

### What it checks

| promise | rule | class |
|---|---|---|
| Exact | A live lane equals the source, as a multiset, at every position where either changes, and says `exact` there. So does any lane at a record marked `exact`. | `RowRules`, `Replay` |
| Exact during a copy | A row that a record touches then has the source's count, and keeps it until that copy ends. Other rows stay at zero, or frozen in a repair. No count is negative after any record. | `RowRules` |
| Nothing lost | Outside an announced gap, each change appears exactly once in the table's topic and `early` together, with its `txid` and `ts`. The first report that passes a change without an event has its `gap` or `events_to`. Each transaction that a writer saw acknowledged is in the log. | `BusinessEvents`, `Replay` |
| Stable | `seq` rises by 1 and `pos` never falls, but at a truncate. `part` counts, and `last` is right. `early` has its own `seq`, and only plain changes. | `LaneRules`, `Deliveries` |
| Moves | Each placement of a table is judged by itself. The events up to a move belong to the old one, and all later ones to the new. | `FullEvidence`, `Replay` |
| Resends | A resend has the same partition, key, value and headers. Skipping passed ids under `read_uncommitted` leaves just the committed records. | `ResendRules` |
| Well formed | Headers match the value, the Kafka key is the primary key, `op` fits the images, and a lane stays in one partition. | `Deliveries` |
| Blobs | Each reference has pieces in `_blobs` that add up to its hash and its length. | `BlobPieces` |
| Honest progress | A report's `seq`, `first_seq`, `early_seq`, `rows` and `digest` are those of the topics, and no later record has a `pos` that a report has passed. | `ClaimRules` |
| Described | `schemas` has each record's topic, format and columns, and each value is of its column's kind. The last schema has the source's columns and key. | `SchemaRules` |

A gap, a truncate or a repair is right after some faults and wrong after others. A test that **declares its causes**,
as the acceptance trials do, is held to more:

- There is no gap, failed table, repair, truncate, blank start or jump in `seq` without a cause, and `pos` never falls.
- The gap of a lane that starts blank excuses no event that it had reported before.
- A table that has had no cause for a repair has no stale row, whatever `progress` says. A repair of a right table emits nothing.
- From its first report beyond `pending`, a table owes an event or a gap for every change, even while it waits or has failed.
- A key stays in one lane, and each table has the topic and the format that were asked for.

### Limits

- The checker knows when a copy began only from progress reports, which come a few times a second. Between the two reports around
  that start, it compares only the rows that records touch, and the records marked `exact`.
- It learns a row's lane from the output. A row that has come out in no lane is compared only where all the table's lanes are exact.
- `progress` keeps only a few seconds of reports, so the checker can miss some, as when a broker
  freezes. It learns that from Kafka, and counts it in the verdict's `skips`. Until the shard's next
  full report, it judges only the lanes that a report lists. Records are judged all the same.
