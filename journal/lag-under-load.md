# Lag beside a copy, a failover and a huge commit

## The problem
With [plain batches](plain-batches.md), following 4,000 topics fitted the promise of five seconds. Three things still did not: a
copy beside writers (9 to 18 s), the other tables in the shard of a huge commit, and, against a target of 3 s, a node's death.

Each was traced with timers at every hop, which were not committed. The figures below are single runs on machines whose speed changed
from minute to minute. [Benchmarks](figures-0.4.0.md#lag) has the final ones.

## Beside a copy
This is the [main trial](../docs/trial.md) at 15,000 writes/s, in its worst 20 s. The copy ran at 300,000 rows/s or more.

| hop | usual, s | worst, s |
|---|---|---|
| From the commit to the relay | under 0.1 | 0.2 |
| Through the journal, to the merger | 0.3 | 0.9 |
| Waiting for the sender, and being stored | 0.7 to 1.8 | 7.9 |
| The commit that reports it, with its wait for the one before | 1.5 | 3.1 |
| In all | 2.4 to 4.4 | 8.5 |

So neither PostgreSQL nor the relay was to blame. The queue was the copy's own. A shard measured how long a chunk takes with nothing
queued, and allowed itself a second more. But it cannot tell a long way from the other shards' queue, and it accepted up to 3 s as
the way. Eight shards thus built on each other. Each was also always allowed six chunks, and together that alone was 85 MB in front
of brokers that replicate 45 MB/s.

The queue counts more than once. A report needs about eleven replicated writes in a row, and each waits for one or two fetches of
a follower. A fetch that carries chunks takes 200 ms or more, against 20 ms.

| step | worst lag, s | millions of rows after 100 s |
|---|---|---|
| As it was | 8.5 | not taken |
| The way is at most 1 s, and one chunk is the least; batches of 2 MB | 4.4 | 29 |
| The same with batches of 8 MB | 4.0 | 30 |
| Other partitions' batches [pass a backlog](full-pipe.md) | 5.6, 5.0 | 26, 28 |
| Chunks are timed until they are stored, and that wait is steered to 0.9 s | 3.4 | 38 |
| The same with 1 s; the tables had grown | 3.7, 4.1, 5.0 | 39 in the first |
| The allowance falls three times as fast, and the copy rests after a long wait | 4.0, 4.3, 4.7 | not taken |

- **Our first guess was wrong.** A follower gets a batch of over 1 MB only if no partition before it in the fetch has data, so we
  expected such batches to starve beside live writes. They do take three to five times as long as small ones, but cutting
  them gained nothing.
- **Timing chunks until their commit starved the copy.** The commit takes over a second even when little is queued, so most shards
  sat at one chunk. Timing them until they are stored, with the same aim of 2 s, let lag reach 6 s instead. The wait until a chunk
  is stored now counts twice. A table with several lanes is still timed through `progress`.
- **The allowance fell too slowly.** It doubled at the start, to 15 chunks, and took 15 s to come down. It may now fall within a round, and a wait far
  over the aim stops new reads for up to 2 s. The two were measured together, and their gain is within the noise of these runs.
- **The least allowance is 4 MB**, not one chunk, so that a small `chunk_mb` does not make a copy crawl.
- **A read could put eight chunks in the queue**, while its planner counted one. It is now two. That was not measured by itself.
- **The worst moments are in the first 25 s**, while topics are made. Each batch of new tables has schemas, so its turn goes into a
  transaction, with any chunks that it holds, and the next turn waits for the markers. Holding back only the new tables' partitions
  was turned down without a trial: `early` is one of them and is never idle, so the wait would only move.

## Following 4,000 topics
On stock brokers one replicated write takes 35 ms with no traffic, as each fetch visits 1,333 partitions, and 100 to 130 ms at 60,000 writes/s.
A typical change spends 165 ms in the journal, 125 ms being gathered and 140 ms being stored. The p99 was 744, 750 and 788 ms.

Gathering for 150 ms instead of 250 gave 846 and 818 ms. It makes a third more batches, and every write slowed by what was saved. So the goal
of 500 ms is out of reach by pacing. The same happened by mistake with the change for a takeover, below. The journal arrives in lumps, so the changes spanned a gap before the gap was over.
We first blamed the hosts, which did withhold CPU at times. Running the older build on the same machines showed otherwise.

| build, in the order of the runs | p99, ms |
|---|---|
| A gap ends when the changes span it | 1,097, 870, 912; 790, 748, 1,118; 1,372, 1,188, 783; 1,121, 1,022, 1,148 |
| The build before all this work | 710, 801, 688 |
| They must span 400 ms more (chosen) | 800, 841, 926 |

The last two rows still differ by about 100 ms, and why was not looked into.


The runs of up to 11 s that [were seen before](plain-batches.md#measurements) did not come back without a fault. They may have had the cause that is
described at the end of the next section.

A broker's two cores with one table moving are its followers' fetches, which any replicated write sets off. Nodes' beats and idle shards' reports alone
make dozens of those a second, so the goal of half a core was not attempted.

## A node's death
| step, for a shard of 500 topics | s |
|---|---|
| The oldest change that the dead node had not stored | 0.45 |
| Until its roles have moved; the higher figure is for the coordinator | 0.7 to 1.3 |
| Fencing both transactional ids | 0.2 to 0.35 |
| Markers in all partitions, and reading the tails | 0.2 to 0.5 |
| Replay, and making the tails again | 0.05 to 0.25 |
| Gathering | 0.25, now none |
| Storing the first turn | 0.3 to 0.45, now 0.15 to 0.25 |

The successor gathered for the full gap although it had seconds of changes at hand. The gap is now also over when the merged changes
span it, and 400 ms more, by the source's clock, so the oldest leave at once, in a smaller turn.

| build | worst lag after the relay's node was killed, s |
|---|---|
| Before that change | 3.0, 2.6; 3.4, 2.6 |
| With it, while the hosts withheld CPU | 3.2, 3.1, 3.0 |
| With it, on calmer hosts | 2.8; 2.6, 2.2 |
| With it, when the relay moved to a machine that lacked 1.5 of its 4 cores | 10, 16, 12; 5.5 |
| The store sends 1 MB for each request | 2.7, 2.1, 2.6 |
| The changes must span 400 ms more than the gap | 2.7, 2.4, 2.7 |

Left out are a run in which the script killed two nodes, one in which the store stalled, and one of 4.4 s that held a cold node's return.

In the slow runs lag stayed at seconds long after the takeover. The store sent 256 KB of its log for each round trip, and this load is 16 MB/s, so
round trips of over 15 ms would leave a relay behind for good. That fits, but those runs were not traced, and no starved relay was seen again after the change.

## A huge commit
`lag-huge` on 32 cores with one broker took 12.6 s in the commit's shard. The journal was the limit: it stood idle while the relay put
the transaction on disk, and then took it in turns of 8 MB that each began with encoding. It is now fed meanwhile, in rounds that go on
across turns, with the next batch encoded ahead. That brought the shard's own wait from 8.5 s to under 4 s. The journal and the table's partition now both
take 750,000 to 900,000 rows a second, and the broker checks each partition's batches one after another.

What remains before that is PostgreSQL's. Its decoding process ended 1.3 to 3.9 s behind the commit, and every table waits for it. The totals
were 5.8 to 8.7 s, so the target is missed.

A first version made a new file whenever the journal had caught up with the disk. In one run the relay then needed 3.9 s for the transaction
instead of 1.3 s, which held up every shard. The file now stays until the transaction has arrived.

Letting the neighbours overtake was not built. A shard's journal is one chain, and its checkpoint is one place in it. The journal would need
a second chain, and the merger a place in each, with both in the fencing and in the simulator.

## A huge transaction beside a busy shard
Feeding the journal only while it has no backlog let one busy shard starve a huge transaction, and hold the slot back with it. A review found that
by reading. One batch from disk now follows each 512 KB that other shards send. The runs above were not repeated with that rule.
