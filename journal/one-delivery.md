# One way to deliver a record

Invariant A of [record-dont-infer.md](record-dont-infer.md): every record is in the transaction that saves its place. Its one place is `Delivery.deliver`.

## The problem, and how we knew

0.5.0 had two ways. By default all output went in transactions. With `output.transactions = "auto"` records went as plain idempotent batches, and a successor
read what lay beyond the last commit, made it again and left it out. That imitated fencing on writes that Kafka does not fence, and the simulator showed two wrong answers that no lease closes:
a batch is visible before its answer can show that the partition went back (known issue 34), and a request that is held up while its broker forgets the takeover is stored twice (35).

| option | for | against |
|---|---|---|
| Keep `"auto"` with a warning | p99 lag of 0.6 to 0.9 s with 4,000 busy topics, against 2.9 to 21 s (0.5.0's benchmark) | Two wrong answers stay, and about 1,100 lines in the most delicate methods. |
| An honest `"never"`: plain batches, resends with the same id | About 60 lines | 34 comes back as a hole in `seq`, and every consumer must drop repeats. |
| **Transactions only (chosen)** | Kafka's own fencing is all there is to trust. | The lag with thousands of busy topics has to be won back by faster commits. |

What went: `Lease`, `Tails`, `TailScan`, `Scan`, `SkippingSink`, `BrokerProduct`, `Dispatcher`, the phase `CATCH_UP`, `Output.withhold`, the commit at an orderly stop, the short runs in a producer id's last epochs,
six kinds of fault in the simulator and 19 of the 23 planted shortcuts. A shard had two sender threads, so that a commit held up no plain batch. In a transaction the first only waited for the second, so there is one now.
A turn still makes the same requests in the same order: one to join its partitions, one round of batches, one round with the offsets, and the commit.

## Checkpoints that went back

`Tails` also left out *committed* records beyond the saved offsets. That was right only if the journal from the older checkpoint on was whole, which nothing recorded. Now `CommitScan` only reports them, and the shard halts ([lost-history.md](lost-history.md)).

## The detectors

**A hole that was filled and then expired (33).** The review's rule was: if the commit's marker has expired and offsets lie beyond it, fail the table. That would fail a table at a plain death of its merger: a table that was idle for longer than its retention
has no marker left, and its next write is the one that is aborted. So the rule is narrower. The table fails only if offsets *beyond* the saved one have been deleted, and no takeover has seen them. A takeover saves how far it has seen (`Offsets.Next.seen`) at once,
so aborted records that expire later are no hole. A false alarm needs an aborted write followed by an outage longer than the retention, or another program's records in the topic.

**A topic that was made again (31).** Two checks, as two things are at stake.
- The tables have lost records. `Ledger` commits nothing into a topic whose id differs from the saved one, and the next takeover reports a hole. The transaction that found out is aborted.
  An operator may delete the topic of a dropped table, and a namesake must not fail for that, so a partition whose lanes have all retired is saved as released.
- The topic may be another pipeline's. `TableTopicSet` takes a topic with another id only while it is empty, which is the rule for a first adoption too. Otherwise `resnapshot --fresh` has to forget the old id.
  Refusing an empty one too was turned down: a consumer that stays subscribed has the broker make a dropped table's topic again, and its namesake would then wait for an operator.

**A deposed leader (30).** The harm was an old checkpoint: a successor that reads one makes committed records again. A takeover now commits a record of its own to the checkpoints, and believes only a read that has this record.
A cut-off leader cannot acknowledge it, as its in-sync replicas include the one that has replaced it. The catalog's verdicts already wrote first.

The vote in `TopicMetadata` first stayed, and began at the broker that had acknowledged the process's last write. That left whoever had yet to write, such as a command, and the marked test passed only with another premise.

| option | why not |
|---|---|
| Believe an end only after a write of one's own | Commands only read, and a marker in a table's partition would fill the hole that the check looks for. |
| A request that the broker must forward to the controller | It shows a connection, not that the broker has caught up. |
| Ask all brokers, and go on with most | The one that knows may be the one that is out of reach. |
| **Hear every replica that the view itself calls alive (chosen)** | Only such a replica can have taken the partition over, so no count is needed, and no write. |

A read now waits for a dead replica until Kafka has given it up, as every write there does. A node that is cut off from one living broker cannot confirm a partition that has a replica on it. In a large cluster three brokers are asked, where it was half of them.
Two groups that were cut off one after the other, with only those in reach, could still agree on an old view.

**An orderly stop.** The rule for 33 cost more than we thought: a stop under writes left aborted records, and after an outage longer than the retention, one of four tables failed. So the commit at an orderly stop is back. A death still has that cost.
A producer's sequence numbers could have shown how many records were aborted, but the abort clears them (read, not run).

The script `history/history-run` set `"auto"` by default. Its copy has `"always"`, and judges the same.

## Lag after the change

`./tidemark bench --brief lag-per-table brokers=3 stock=on`: 4,000 topics at 60,000 writes/s, on an otherwise idle virtual machine of 32 cores. The two commits took turns, and all six runs were exact.

| commit | p99 in ms, in the order of the runs | worst change |
|---|---|---|
| 0.5.0 (35a32f09) | 31,228, 2,710, 2,693 | 32,080, 3,146, 3,027 |
| 382cf82c | 3,760, 2,763, 2,929 | 4,366, 3,123, 3,219 |

In each commit's first run the machine waited for its host's CPUs (235 s and 19 s), so those say little of the code. In the quiet runs the new code is 2 to 9% slower.
Three runs cannot tell that from noise. The source is the store, so the relay's watch on its rights is not in these figures.

## Details, as built

### Each record once

A merger writes every record in the Kafka transaction that saves its place in the journal, its report and each partition's next offset.
Kafka can lose a transaction's markers, so the next one begins only once they are replicated, and a successor writes any that are missing.

A successor first commits a claim to the checkpoints, and believes only a read that has it, as a deposed broker would answer from an old copy. It then expects a commit's marker just before each saved offset.
Where there is none, the partition has lost records, and its tables fail. Committed records beyond it mean that the checkpoints went back, which halts the shard.

One topic must not hold up a shard. So a record that its topic refuses is **parked** in `_parked`, in the same transaction, with the later ones of its table, and each transaction begins by delivering what it can of them.

A broker's work goes by batches, not by records. So a merger gathers its output for a millisecond for each
partition that it has records for, up to 250 ms. A merger that is far behind has those changes at hand, and does not wait.
