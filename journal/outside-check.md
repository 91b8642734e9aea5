# A check from outside

## The problem

The checker and the simulator were written beside the service, and take the store's log or their own
decoding as the truth. A misreading that they share with the service, or a doc that says something
else than the code, would pass both. So the module `acceptance` was written from the docs alone.
Its judge has since been [merged into the checker](checker.md#one-checker), which now takes the writers' record as the truth in a trial.

## Where the truth comes from

| option | why not, or why |
|---|---|
| Compare only the end state | Misses a row that was wrong for a while, and every lost event. |
| Take positions from Tidemark's own events | Circular: a change at the wrong position would define the truth. |
| Decode the tables' changes from the source's log | It is what the checker does, and a second decoder. |
| **Writers record their changes; the log gives only each commit's id and position** | Chosen. Each transaction also inserts a receipt into a table that is not captured, which settles commits whose answer a crash took. |

Writers own disjoint ids, so each knows its before-images without a query. At the end their model
must equal the source, which checks the check.

On several machines the trial does not know when a fault strikes. So it is told only how often the
source will crash, and each writer must fail exactly that often. Nothing else is excused: a gap, a
jump in `seq` or a needless copy fails the trial.

## Three changes that followed failures

**The lock for publishing.** The check first allowed only `ACCESS SHARE`, and failed on the `SHARE
UPDATE EXCLUSIVE` of `ALTER PUBLICATION`. That lock conflicts with no write, and the only way round it is
a publication of all tables, which breaks deletes from keyless ones. So allowing it was right. But it was
allowed for any length of time, and it holds up DDL and vacuum. It must now be gone within a second, even
if every node is frozen as it is granted. The longest seen is 46 ms.

**Halving the trials.** At load averages of 150 to 290, no trial had ended after 15 minutes. 85b4333
then gave each trial half the faults in each phase, doubled the chunks and raised both caps on reads. The
cause of the time-out was never shown, and a format no longer met every fault in both phases. All of that
is undone. A whole trial takes about six minutes at a load average of 80.

**Losing checkpoints and journal together.** On a quick machine, both trials with lost topics failed at
b3ccf3f: the second deletion came before the mergers had recovered from the first. The truncate's `pos`
then fell, and the gap began at 0. No event was lost or repeated. For 0.2.0 the judge excused just that case,
though the contract does not. The service now [meets the contract](lost-checkpoints.md), and the excuse is gone.

## Additions for 0.3.0

**Bulky tables.** With chunks of 4 KB and a cap on reads, no reader has a second chunk in hand and no merger
a backlog. So three trials copy 40 MB with no cap, and strike once the first rows are out. Each fault
counts only if the next report is not yet live; at 7a30c4c all 31 did.

**Purge, and exclusions that just miss.** As a control, a trial was run on 0.2.0, which has neither. The
check found the notes in the table's topic and in `early`, and the excluded values in four tables' topics.
That the broker and the store refuse another user was tried once by hand, at 65713fc, and held.

## Additions for 0.4.0

**Storms.** The check passed on 0.3.0, which lost events and blocked writers, because each fault was undone
before the next. A storm draws an outage, several things that happen to the source meanwhile, and a fault in
the recovery. Only the tables that it swaps or refuses may have a gap, unless the log is lost, and the excuse
ends once all are live. As a control, three such trials were started on 0.3.0. One failed in the set-up script,
which broke a table's updates. One lost events outside any gap, and had another program's topic written to,
altered and deleted. The third was not run to its end.

**A gap must come in time.** A missing event used to be excused by a gap in any later report. Now the first report
that passes the change must have it, or `events_to`, and `from` itself is no longer inside.

**Writers' waits.** The four writers pause for DDL, since their model of the rows must change with it. So they
never stood behind a blocked `ALTER`, and the watch saw only those whom Tidemark blocked directly. Timing their
commits would mostly measure a busy machine. A fifth writer now updates no rows of every table in turn, under a
`lock_timeout` of one second, which counts waits for locks alone. The watch leaves out a waiting `CREATE INDEX
CONCURRENTLY`, which no trial ran before and which the docs allow to wait.

**One condition was replaced.** The search for excluded values proves itself by finding published ones in `_staging`.
On three brokers chunks now go to `_chunks`, and a trial failed because it never used `_staging`. Either topic now counts.

**In CI** the short trial gained one brief storm, the subscriber and the foreign topic: 439 s against 426 s, side by side
on four cores each. A storm that also lost the slot added about two minutes, so only the long trials have those.

## What it found in the service

| found | fixed by |
|---|---|
| After a rewriting `ADD COLUMN`, a `debezium` table dropped its changes until it started again. They were not in `early`, and no gap was announced. | b6be211 |
| 11 and 12 connections against a limit of 10, in three long trials on PostgreSQL. A frozen coordinator's successor opened two at once, which was not the only cause. | 92327c5, then aa95f43, since which the server enforces the limit |
| After a lost catalog, mergers emitted the last second's events again, 265 commits in one trial, and `pos` fell. | ebd526a |
| A repair of a `debezium` table logged that its output was damaged, when it was whole. | 03b34e9 |
| On separate machines, six seconds after a cut-off broker came back, a shard took its journal for lost, and its live tables got a `truncate`. A `debezium` table would have failed. A deposed leader could answer with an old checkpoint, as `MovedLeaderIT` shows. | 78c0e01 |
| With plain batches, a takeover wrote a transaction marker into another program's topic, whose table had rightly failed. | 028fe49 |
| After a lost journal, the gap began at the last checkpoint, and so disowned events that had been delivered. | e9ab229 |
| `broker --dir` with a comma in its path put data into other folders. | fc211e5 |
| At a first start on three brokers, a node exited because a broker had not yet heard of a new topic. | 18797cd |

A review of the simulator's oracle found that it let `pos` fall after any lost checkpoint. Once it did
not, one seed in 4,000 failed, and f5dc1c5 fixed that.

## What it found in the docs

- Guarantees said that Tidemark takes only a `SELECT`'s lock.
- `destroy` exits 1 for a role that is no superuser, and `down` forgets the number of nodes.

## Wrong guesses

- That Debezium's decimal keeps `1.00`. It does not, and `source.after_text` does, as documented.
- That a cap of 0.3 MiB/s would stretch the copy over its faults. Nine of ten tables were live at the
  first. The cap is now a tenth of that or less, and is raised by a restart once those faults are over.
- That a refused `purge` says "shared", and that `status` exits 1 for a lost catalog, as it once did. The docs
  promise neither. It names the topic, and `status` warns and exits 0.

## Results

The code of 0.4.0 is that of bf34e8d3. **The whole check has not run on it.** On that code, five trials on nine machines passed. Of the 31 long
trials on one machine, seven passed on 448cce8b or d74c1ff5, shortly before it. Two more were not judged, and 22 were not started.
No trial that was judged found a wrong row, a lost or repeated event, a needless gap or a writer kept waiting.

| commit | where | trials | passed |
|---|---|---|---|
| d131773 | One machine, 4 cores | A standby in `debezium` | **0 of 1**: a time-out |
| 78f202f2 to 40f060a2 | One machine, 3 to 6 cores each | Compacted topics; lost topics; a meddling administrator; three brokers | **3 of 4**: a time-out |
| 78f202f2 | Nine machines | Five pipelines | **4 of 5**: a fault of the late consumer |
| f31459d6; 40f060a2 | Nine machines | Five pipelines each | 5 of 5; 5 of 5 |
| 448cce8b | One machine, up to seven trials on 20 cores | A standby in `debezium`; lost topics on the store; compacted topics; default settings; everyday faults on PostgreSQL; a meddling administrator; storms beside a subscriber; storms on three brokers | **5 of 8**: the last three timed out |
| 448cce8b | Nine machines | Ten pipelines, in two runs | 10 of 10 |
| d74c1ff5 | One machine, three trials on 20 cores | The meddling administrator again; bulky `json`; storms on three brokers again | 2 of 2. The third was stopped in its last storm to free the machine. |
| d74c1ff5 | Nine machines | Five pipelines | 5 of 5 |
| **bf34e8d3** | Nine machines | PostgreSQL in `json` at default settings, in compacted `debezium`, in `arrow`, and in all formats with a failover; the store in all formats | **5 of 5** |

The nine machines are one for the sources, a standby, three brokers, three with nodes and one for the trials. Five pipelines share them for
about six minutes of power losses, freezes and cuts, some at once. In every run the sources' machine loses power, and one pipeline's standby is promoted.
From f31459d6 on, each node's machine also kills or freezes one of its nodes at random, about every twelve seconds.

| the five trials on bf34e8d3 | |
|---|---|
| Changes matched to their events | 1,834,026 |
| Comparisons of a whole table or lane with the source | 474,292 |
| Longest wait directly behind Tidemark | 69 ms |
| Worst lag in the calm, at the broker and at the consumer | 425, 582 ms |
| Worst lag with faults, at the broker and at the consumer | 22, 31 s |

### The time-outs

Each came while tables were being copied or repaired in chunks of 4 KB, and each of those runs is a failure, as its output was never judged.
In all of them tables were still going live. A repair of one idle table of 10,000 rows took 15 s, and 21 of 22 samples of its busy readers were in
a fold's fetches from `_runs`. A fold fetched an index and a block from every run for every stretch, one after another, which came to as many as 64 requests for a chunk.
32c5df5a keeps the indexes, and so halves that. Sizing a scan's layout by at least 64 KB would cut it much further, but would change what the tests with small chunks cover, and was not built.

Neither the chunks nor the 240 s that a trial waits were changed. The three time-outs on 448cce8b had under two cores each. Of those, the
meddling administrator passed once it had four, and the storms on three brokers got past the step that had timed out. The storms beside a subscriber
were not repeated. The standby in `debezium`, which had timed out on 149452e and d131773, passed on 448cce8b.

A long trial takes 1,500 to 3,700 s of CPU, so all 31 need well over an hour of 20 cores if none is to starve.

### What else was found

- **A broker that is cut off from its peers alone still stops output until the cut heals.** With a cut of 60 s, and a node that lost power 8 s in, the node
  was found silent after 64 s, and records reached the broker 69 to 77 s late. Since [343287af](silent-broker.md#a-broker-that-is-cut-off-from-its-peers-only)
  it is found in 4 to 7 s, but the worst lag at the broker was still 18 to 68 s in 15 pipelines. We guess that mergers go on fetching the journal from the deposed
  leader. That is neither proven nor fixed.
- **A node that starts while one of three brokers is out can exit,** saying that Kafka does not answer. That happened seven times in one run on 448cce8b. It is not fixed,
  so a node needs a supervisor that starts it again.
- **The needless gap after a crash of the source** did not come back, in three runs of five pipelines with a frozen broker and a dead node. [Late writes](late-writes.md) has the fix.
- **The late consumer of a compacted topic** first kept nine deleted rows. It went by deletes and passed over tombstones, and compaction probably took those deletes away
  while it read. Read again, the topic had exactly the source's keys. It now goes by tombstones, as the manual says, and has passed since.

### Tests that had lost strictness

| test | now |
|---|---|
| Storms no longer refused a table that they swap | They do again, and give the identity back under the table's new name. |
| The simulator let `pos` fall at any jump, once any output and any journal had been lost | We removed that, as 24,000 seeds passed without it. That was a wrong guess: about one seed in 40,000 needs it. It is back only for records that no report has counted. |
| `SlowTransactionIT` ran only under LZ4 | It also runs under Zstandard, the default. |
| `StagingCodecTest` only read its saved bytes | It writes them too. |
| Every trial turned the brake off | Two long trials, and any on several machines, run at default settings. |

## Results before the last features of 0.4.0

The whole check ran once, on 149452e, and did not pass whole. Later commits had only the parts below, up to 0356b14. This section tells
how things stood then, and the one above what became of them. "One machine" is a virtual one of eight cores, with one or two trials.
The eight machines are one for the sources, three brokers, three with nodes and one for the trials, with twelve faults
in five minutes: power losses, freezes and cuts, some at once.

| commit | where | trials | passed |
|---|---|---|---|
| 3c0ab73 to 9414cfb | One machine; eight | Those that were being written | They found the foreign marker and the early gap above. Several were void through faults of the rig. |
| 149452e | One machine | `LongTrialsIT`; `ShortTrialIT` | **27 of 28**: a time-out; 1 of 1 |
| 149452e | Eight machines | Bulky `debezium` and all formats on PostgreSQL, all formats on the store | 3 of 3, but a node exited at its start |
| 18797cd | One machine | Nine long trials with `-Dseed=1`; `ShortTrialIT` | **6 of 9**: a gap, and two faults of the rig; 1 of 1 |
| 18797cd | One machine | The trial that had timed out, twice, to watch it | 1 of 2: a fault of the rig |
| 18797cd | Eight machines | The same three | 3 of 3 |
| 0356b14 | One machine | A standby in `arrow`; `ShortTrialIT` | 2 of 2 |

| of the trials that passed | 149452e, one machine | 149452e, eight | 18797cd, eight |
|---|---|---|---|
| Commits matched to their events, for each table that they touched | 4,952,785 | 298,175 | 358,722 |
| Comparisons of a whole lane with the source | 4,107,393 | 299,731 | 375,579 |
| Longest wait directly behind Tidemark | 63 ms | 92 ms | 74 ms |
| Worst lag in the calm, at the broker and at the consumer | 403, 525 ms | 531, 694 ms | 528, 642 ms |
| Worst lag with faults, at the broker and at the consumer | 25, 25 s | 29, 31 s | 36, 36 s |

A script that is not kept also copied 2,000 or 4,000 small keyless tables in `json` on three brokers, under writes,
new partitions, kills and freezes. It checked the final counts, `seq`, and one event for each insert. All seven runs
passed, from dbf952a to 0356b14. In one, 402 tables announced a gap from 0 at their first start, as the manual now allows.

### What failed then

- **A gap though the source kept its log,** on the store with three brokers. The source crashed while a broker was frozen
  and a node dead. One shard announced a gap and repaired its tables, so about four seconds of its changes had no
  events. All of them lay in the gap, and `verify` passed. The likely cause is a rule that 0.3.0 has too: a write of
  the relay that lands late, after the source has restarted, cannot be trusted. It is **not fixed**.
  [Guarantees](../docs/guarantees.md#where-they-end) now lists the case, but the judge does not excuse it, so a storm can fail on it.
- **A time-out,** with a standby in `debezium`, on a machine at a load average of 27. A repair of all tables in chunks of 4 KB had seven
  live and the eighth at 98% after 240 s, with two yet to begin. Tables had gone live all along, and others wait at 0% for their turn
  in passing runs too. With eight cores to itself it passed. Slowness is the likely cause, but the run was never judged.
- **Faults of the rig.** Replay twice cancelled the making of the trial's own slot on the standby, which is now retried. Once a table
  lost its identity and was then swapped, so the trial gave the identity back to the wrong one. Swapped tables are no longer
  refused. No long trial has run since that last change.
- **Left alone:** the store forgets `expireLog` when it restarts, and then offers log whose definitions are gone. The trial steps round it.

### The two open results

**The 7.2 s after a repair did not come back.** In three runs of that trial on eight machines, the worst lag in the calm was
0.53 s at the broker and 0.69 s at the consumer. The old run has no broker's times, so its cause stays unknown.

**The long wait for a silent broker is not the consumer's.** At 028fe49, records were already late when the broker appended them:

| fault | lag at the broker, in three pipelines |
|---|---|
| A broker is frozen, and a node with it | 11 to 14 s |
| A broker loses power | 16 s |
| A broker and a node are cut off from the rest | 12 to 18 s |
| A broker is cut off from the other brokers only, for 20 s, and a node loses power 8 s in | 22 to 30 s |

In the last case, shards went on under their spare ids after 14 s, but the dead node was found silent only 18 s after
its death, and 6 s after the cut had healed. We guess that heartbeats stay with the deposed leader, which still answers. That is
neither tested nor fixed. The same faults later cost up to 36 s, and never a row or an event.

## Results up to 0.3.0

The code of 0.3.0 is that of 41eaadf, which differs from 7a30c4c by one check in PostgreSQL's reads.

| commit | where | trials | passed |
|---|---|---|---|
| 4dfb5dc | One machine | Lost topics, PostgreSQL | 0 of 1: the lost catalog |
| b3ccf3f | One machine | Lost topics | 0 of 2: checkpoints and journal together |
| b3ccf3f | Nine machines | Each source in each format, with 16 faults | 5 of 6: the deposed leader |
| b3ccf3f | Nine machines | The same, with five cuts of a broker, each with a frozen node | 6 of 6, so this did not reproduce it |
| 78c0e01, for 0.2.0 | One machine; nine | All that there were | 14 of 14; 6 of 6 |
| d8b84fc | Nine machines | Each source in each format; four bulky | 10 of 10 |
| 7f708d9 | One machine each, mostly two trials to four cores | `LongTrialsIT` | 7 of 16: two time-outs in a repair, and seven on the two wrong guesses alone |
| 7734193 | One machine each, four cores | Eight of those nine | 8 of 8 |
| 7a30c4c | One machine, 32 busy cores, 22 minutes | `LongTrialsIT` | **16 of 16** |
| 41eaadf | One machine each, four cores | `LongTrialsIT` | **14 of 16**: two time-outs |
| 41eaadf | One machine, 32 cores | Those two again | 2 of 2 |
| 41eaadf | Nine machines | Each source in each format, with 21 faults | **6 of 6** |
| 41eaadf | Nine machines | Four bulky, with 12 faults | **3 of 4**: P5 |

### What failed on 0.3.0

No limit of the check was changed for any of these.

- **P5, bulky `debezium` on PostgreSQL 15, nine machines.** Events reached the consumer up to 7.2 s after their
  commit, in the calm that began as a repair of a 40 MB table ended. Every other promise held. The consumer
  decodes on one thread, and may still have been reading that repair. But the history has only arrival times, so
  a late service is not ruled out. The other three trials stayed under 0.7 s, and this one at d8b84fc under 0.4 s.
  It was not repeated. Recording the broker's time of each record would help to tell the two apart.
- **A repair of all tables, with 16 shards,** had reached 55% after the 240 s that a trial waits. Its four cores were
  94% busy. The service is no slower there than it was: side by side on 32 cores, this trial's first recovery took
  18 s, and 19 s on 0.2.0.
- **The search before a purge, bulky `debezium`,** did not get through 1.9 GB of topics in three minutes, so the
  trial was not judged. Its own heap had been capped at 4 GB, which is the likely cause.

### The last runs of 0.3.0

| | 7a30c4c, one machine | 41eaadf, the 14 | 41eaadf, nine machines |
|---|---|---|---|
| Commits matched to their events, for each table that they touched | 2,590,921 | 1,951,473 | 1,341,111 |
| Comparisons of a whole lane with the source | 1,788,733 | 1,379,263 | 1,222,910 |
| Most connections, of 10 allowed | 10 | 10 | 10 |
| Longest wait of a writer behind Tidemark | 190 ms | 21 ms | 209 ms |
| Worst lag in the calm at the end | 1,224 ms | 1,295 ms | 7,243 ms |
| Worst lag at the consumer, faults included | 32 s | 20 s | 40 s |

The nine were virtual machines of 4 cores: two for the trials, one for their sources, three for
brokers, and three with a node of each pipeline. The 21 faults took eight minutes:

| struck | by |
|---|---|
| A node's machine | Two kills, a stop, three freezes and a power loss. Cuts from the source, both ways and either way, and either way from Kafka. Two at once were cut off from both. |
| A broker's machine | Two power losses and a freeze. A cut of 25 s from nodes, consumers and brokers, and one from only the other brokers. |
| The sources' machine | Two power losses and a freeze. |

No node exited by itself, and no node's log had a password or a row's value. The consumer has stock
time-outs, so the 40 s may be its own wait for a silent broker; we did not trace it. The deposed leader
showed once in 36 cuts of a broker under a pipeline, so a passing run says little about it, and
`MovedLeaderIT` is the evidence for its fix.
