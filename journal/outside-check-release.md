# The outside check of the release

A tester who wrote none of the code repeated [the check of wide tables](outside-check-wide-tables.md): 3 nodes, 3 stock brokers, recorded writers, three consumers, and a second slot as the truth.
**The check was not repeated on the final code, 3615e3c4.** The last commit that it ran on is 31063409.

## The promises

| promise | how the record is checked |
|---|---|
| P1: a live table equals its source, with exact counts | At every position of the second slot, and at every record with `exact` |
| P2: no saved change is lost | Every confirmed write is in the log, and every logged change is one event. No gap is excused. |
| P3: ids and content are stable, and in order | A live, a late and a `read_uncommitted` consumer must agree on each id. A commit's events keep the log's order across lanes. |
| P4: no write is blocked | No wait behind Tidemark passes 1 s, and it has at most 16 connections. |
| P5: lag is under 5 s while healthy | Commit times against arrival, from 10 s after each fault |
| A killed node, broker or source costs only time | Every table ends live with no command, and with no needless copy. |
| A sink that goes by key ends equal | Each `debezium` topic is replayed by offset and key. |
| The client's exact cuts are the source's tables, and it throws only for a real loss | New here: two subscriptions run through the faults, and each cut is compared with the log. |

The judge of wide tables must also catch five planted faults in each run, and did.

## Why seed 9501 had failed

Its segments were not kept, so this is inferred from logs. A broker was killed during a shard's commit, and started again before its session ended.
The `read_uncommitted` consumer got the missing record, so it was replicated, and `acks=1` did not lose it. No `read_committed` consumer ever got it, so it was aborted, and the answer was not stale.
That is [the torn transaction](torn-commits.md). All five broken promises were of the one failed table.

## Tearing transactions at will

The rig drops `EndTxn` packets to one broker for a second, so that its shards all wait to commit. It then cuts off the broker's followers, lets the requests through, kills it and starts it at once.
Afterwards it reads the segments, and counts the transactions that have both commit and abort markers. No marker is written by hand.

| commit | seed | faults | torn | of those, with the checkpoint aborted | records | result |
|---|---|---|---|---|---|---|
| 52f3375c | 9601 | 4 tears | 5 | 2 | 60,356 | **Broken:** tables failed, and a shard stopped. |
| 52f3375c | 9602 | 3: two tears in a row, or one with all nodes killed | 8 | 4 | 62,663 | **Broken,** with wrong rows: find 1 |
| 527bc673 | 9602 | 2 | 0 | | 161,389 | Exact, but **P5 failed** with 16 s. I had overloaded the cores, to a load of 89, and nothing tore. |
| e7ed0f68 | 9602 | 3 | 8 | 4 | 107,806 | Held |
| e7ed0f68 | 9603 | 4, some with a node killed or paused as it heals | 6 | 2 | 96,098 | Held |
| 846fdd62 | 9604 | 4, two beside a topic that refuses records | 3 | 1 | 106,817 | The topics held, and 688 cuts of a table were exact. **The client threw:** find 2. |
| 31063409 | 9605 | 3 | 1 | 0 | 111,144 | Held, with 848 cuts of a table |

So 18 tears were healed. No commit with parked records tore. Lag reached about 60 s where broker kills followed each other within seconds.

## Other runs

| commit | rig and seed | faults | migrations | records | result |
|---|---|---|---|---|---|
| 31063409 | Sized 9501 | 7 | 9 | 119,213 | Held |
| 31063409 | Lanes 9502, with growth | 7 | 20 | 111,763 | Held |
| 31063409 | An ordinary year, 9701 | 7 | 63 | 452,835 | Held |

Away from faults, their lag was at most 1.7 s. At 846fdd62, `arrow` and `json` tables with three partitions by size were read by pyarrow, `tail`, `tail --follow` and the client, through a kill of all nodes.
All were exact, and the last three kept a commit's order. With a retention set and half of each partition deleted, the client, `verify` and a resnapshot stayed exact. [The scripts](outside-scripts.md) have their own page.

## Finds

1. **A tear gave rows twice, with no stop.** The commit was the first write to some partitions, and its checkpoint was aborted. A takeover scanned only partitions with a saved offset, so it sent `seq` 1 again.
   The tear is now finished, and since 27b7d4e0 such a partition is scanned too. *A wrong guess:* that it was the shard's first commit; the segments show seven before it.
   My script that loses those checkpoints for real ended in a proper stop even before that commit, by another check, so it does not test this.
2. **An `events()` subscription throws for records that Kafka has. This is open, and has no test.** A topic refused records while its table was being copied.
   That lane's report kept `early_seq` 118, while its record 119 was written to `early`. The client never takes that record, so it does not reach another table's 161 to 165 behind it, and calls them lost.
   It was seen once, just before a tear. The cause was read from the record and from `Round.place`. Resuming from a bookmark once the topic is mended was not tried.

## Tests that were changed

Every change to an existing test, oracle or checker rule from 63cd7cd5 to 3615e3c4 was read, as a diff. These allow more than before, or leave something out:

| change | verdict |
|---|---|
| The checker, 4426bd56: a shard may report no commit several times before its first. | As strict once a shard has begun, which a test shows. A falling position still fails. |
| `Faults` injects no loss or refusal while a commit is torn. | Earlier cases are as before. The simulator does not cover a tear together with those. |
| `Oracle.endsBeforeItsJump` | Narrow: only a kept lane with no record since its blank start, a gap from 0, and an error or a namesake. Its comment does not name the namesake. |
| `KeptRowsOracle.precedesItsFirstStart`: kept rows may outlast a `TRUNCATE` that came before the lane's first start after a blank one. | **It allows stale rows** that it failed before. It demands both an error and a gap that covers the `TRUNCATE`, so they are never silent. |
| `wasScannedBeforeItsDrop` also matches a replacing lane by its scan's position. | The scan must still precede the drop. |
| `Crew` gives a heartbeat at each tick. | No assertion changed. Those tests no longer cover a position that stands still. |

## Not tried

Two of the three new seeds of the ordinary year, and a new seed of the two rigs above. A tear with expiring records, with large rows, in `arrow` or in a shared topic. Brokers other than 4.4, and a power loss of all of them.
