# An outside check of the faster copy, cheap repairs and events topics

A tester who wrote none of this code ran it on real processes, and judged a record against [the promises](../docs/guarantees.md).
Thirteen runs reached a verdict. None had a wrong row, a lost or repeated event, a changed resend, or an excluded value in a table's topic, an events topic or `early`. **P5 was not shown.**

## What was recorded

Writers noted each transaction and its outcome. A second slot kept the source's history, and each migration dumped its table. Stock consumers read every public topic throughout, under both isolation levels, and once more at the end.

| promise | how it was judged |
|---|---|
| P1 | Each lane against the source, at every position that a record or a report calls exact or live. In mid-copy, each emitted row's count. |
| P2 | Each change is one event, or lies in an announced gap. Each gap has a cause. Confirmed transactions are in the log. |
| P3 | `seq` rises by 1, `pos` never falls, a resend is identical, and a late consumer gets the same. |
| P4 | No writer waits a second behind Tidemark. Connections are counted. |
| Events topics | Each change once, whole and in order, or covered by a gap record. Nothing in `early`. A planted loss, repeat and wrong value were each noticed. |

## The runs

Tables had 2,500 to 30,000 rows and chunks 0.1 MB, unless the row says otherwise. They included UUID and collated keys under updates of the key, keyless tables full of duplicates, TOAST, `VACUUM`, and odd values for the packed columns.

| build | PostgreSQL, brokers | what happened | records |
|---|---|---|---|
| 0ddefd4f | 18, 3 | A node killed in the first copy. A gap, and in its repair a node and a broker killed. | 116,873 |
| 0ddefd4f | 17, 3 | Nodes killed and paused, brokers bounced and cut off, in a copy and a `resnapshot`. | 68,069 |
| 093ff527 | 18, 1 | Events topics for all, under `{root}`: 62 migrations and batch jobs, three gaps, three crashes of the source. | 52,376 |
| 093ff527 | 18, 1 | `copy = false` through migrations, traded names, kills and gaps. Then a copy after all, and events turned on. | 9,601 |
| 093ff527 | 18, 1 | An upgrade from 0.7.0 in mid-copy. | 64,998 |
| 093ff527 | 17, 1 | An upgrade from 0.7.0 in mid-repair, and then another gap. | 109,599 |
| 093ff527 | 18, 1 | Fifty small quiet tables. DDL in a gap that may keep the digest, such as two columns that trade names. A second gap during the repairs. | 54,757 |
| 12f31fa8 | 14, 1 | No pages, and 30,000 identical `debezium` rows. Two gaps, kills and a crash of the source. | 93,611 |
| 12f31fa8 | 18, 3 | Shards sized from statistics that claim 74 GB. Brokers and nodes killed, two gaps, `VACUUM FULL`. The tester truncated the false giant to end its repair. | 174,945 |
| 12f31fa8 | 17, 3 | A torn commit that a successor finished, with all nodes killed. Pauses. | 87,307 |
| 4922e4f6 | 18, 3 | Four gaps, three crashes of the source, brokers bounced and emptied. A crash with no slot asked for `--accept-gap`, as documented. | 117,292 |
| f1a3d823 | 18, 1 | One shard of 1,000 tiny tables, whose owner was killed five times. Checkpoints of 158 KB had partial ones of 5 to 21 KB between them. | 10,362 |
| f1a3d823 | 18, 3 | A gap with a renamed column and a killed node, in the first copy. The seed drew no broker's fault. | 71,242 |

## Where the judge was changed

It was written for 0.7.0, and objected in four runs. Three records were judged again after it had been taught what the manual says.

- A count between zero and the source's, in a first copy by page.
- The `alter` record. After one, it checks a lane's rows and their number, and no longer its digest.
- A keyed `debezium` table's alter, which only `schemas` tells. Its sink by key is then not simulated.
- It allows 16 connections, and saw 21 in the run that claimed 74 GB. The limit now follows the data, so that run did not check it.

## What was found

- `resnapshot` said "Reading 1 table again" of a table with `copy = false`. It now refuses.
- `CopyingTest.aScanStartsOverIfOnlyStalledReadersStillClaimItsLostSnapshot` passed with the code removed that it was written for. It has been rewritten, and fails without that code.
- Three bounds in `InFlightLimitTest` became looser. [pacing.md](pacing.md) names them.
- The checker excuses a partial count for any row that has 100 records at one position, where P1 does so only above eight chunks. In a repair it puts no bound on such a count until the table is live. Claims of exactness are still compared in full. Not changed.
- After a gap, only about 100 of 1,000 tiny tables in a shared topic were live again in 100 s, under 40 transactions a second and a node's death. Readers queued for the lock of `SharedReads`, whose holder asks Kafka for the topic's start and end at each read.
  That class is unchanged, and the host was taking 58% of the CPU. The run was given up, and not compared with an older build.

## What was not shown

- **Lag.** The whole rig had two to six cores of a busy machine. Away from faults the worst lag was 1.4 to 4.1 s in four runs, and 9 to 39 s in those that were short of CPU or restarted their nodes.
- A broker's fault on f1a3d823, and so beside partial checkpoints.
- That a table which keeps its digest costs Kafka nothing. Only its rows were judged.
- Events in the `debezium` format, `purge`, and a failover.
- Changes to existing tests were read up to 0ddefd4f, and after that only those for identical rows.

Two other runs ended with no verdict. One renamed an excluded column, which stops its table as documented. The other gave up waiting for its first copy on the starved machine.
