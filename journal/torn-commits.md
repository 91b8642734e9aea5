# A commit that Kafka makes in part

## The problem, and how we knew

One killed broker [failed a table](outside-check-wide-tables.md#a-torn-transaction). Kafka had put commit markers in some of a transaction's partitions, and abort markers in the others.
A killed broker is a passing fault, so it may cost only time.

A tester then made it happen at will: cut a coordinator's followers off, let the request to commit arrive, kill it, and start it at once. Nine kills tore 13 transactions.
In seven `_checkpoints` was committed, and tables failed. In six it was aborted, and shards stopped. In another run the torn transaction had a partition's first records, which no saved offset covered, and consumers got them twice.

## The cause

Kafka's `TransactionStateManager` loads its log up to the local end (`FetchIsolation.LOG_END`), not the high watermark, and at once sends the markers of each `PrepareCommit` that it finds.
A broker that is back within its session is still named the leader. So it acts on a record that no follower has. The next coordinator has `Ongoing`, and aborts at the fence.
Each partition takes whichever marker comes first, so any subset can be committed. We read stored versions of that source, not 4.4's own.

| who goes on | what can happen |
|---|---|
| A successor | Its fence ends after the abort markers, which have a higher producer epoch. Later commit markers are refused, so what it finds is final. |
| An owner whose request got no answer | It never sends it again, and gives the shard up. |
| An owner that got an error, and asks the next coordinator | Both commit. The next transaction begins after markers of the new coordinator's epoch, which shut out the old one's. |
| The same, where the lone record was a `PrepareAbort` | It is told "committed", but Kafka gives up at the first refused marker and stays in `PrepareCommit`. The owner could go on only under its spare id, and now refuses to if a partition has a later producer epoch. This was read, and never run. |

## Invariants

1. A merger asks to commit only when the replicas have every record of the transaction. So one commit marker proves that all of them exist, whatever markers follow the others.
2. A transaction with a commit marker anywhere counts as committed, as a consumer may have read that part. That holds whichever marker the checkpoints' partition got.
3. Before a shard writes anything else, each partition has each of that transaction's records committed once, with the same bytes and in order.
4. Finishing a commit is itself a transaction, which can be torn, fenced or cut short, and is then finished in the same way.
5. Records that are really gone still fail their table, and checkpoints that really went back still stop the shard.
6. So a report proves that its records can be read only once its shard has reported again.

## Options

None was timed.

| option | why not |
|---|---|
| Replay the journal, and send each partition what it lacks | That is the skipping which [went with plain batches](one-delivery.md). Reports and parked records are no function of the journal, and a lost chunk would fail a table. |
| Write the missing commit markers before the fence | The old coordinator's markers race with the look, and few users may write markers. |
| Copy what lies under an abort marker at the saved offset | A hole that aborted records have filled exactly looks the same. `progress` and `schemas` have no saved offset, and the report's would cost each commit a round trip. |
| **A manifest in each commit, and a copy of what it names (chosen)** | It is one more record in a batch that is sent anyway, with a topic's name and about 15 bytes for each partition. |

## The design

A `Manifest` names the producer, and for each partition the count of records and the last one's sequence number. Those are known before the records are sent, and no refilled hole has them.

After its claim, a successor reads the last manifest, whether committed or aborted. `Finisher` finds the marker after each part. If they differ, it copies the aborted parts,
and commits them with the place, the state, the new offsets and a manifest of the copies. Backlogs move with the parked records. A repair that was wholly aborted is passed over, and one that was torn takes the first one's place.
A part that is no longer whole is saved as a hole.

| who reads by a report | what it does |
|---|---|
| The Java client | It takes records or schemas for lost only if their shard has reported again, or their partition's last record is committed. Without the second rule, it would never tell of expired records while no node runs. |
| `verify` | It waits for one more report before it reads. |
| A repair's planner | The same. Its readers took a second's absence for a loss, which meant a `truncate`. |
| `new-epoch` | It finishes a torn commit before it reads the last reports. If its own is torn, it fails and is run again. |

The journal, staging, blobs and the catalog use no transactions. A claim and a takeover's offsets are in one partition. A new shard's first commit is made again until it succeeds.

## A partition with no saved offset

The repeated records showed a second hole: checkpoints that really lose a partition's first commit went unnoticed. An owner saves an offset for each partition that it writes to.
So `FirstWrites` stops the shard if such a partition has committed records of the last manifest's producer epoch, or a later one. It misses those under another producer id, such as the spare's. The simulator does not run it.

## What is left

Earlier releases and `upgrade` write no manifest. An upgrade's transaction leaves the checkpoints' partition only if it found records beyond the last commit.
The checker stops reading reports before it reads the output, so a tear in the very last commit that it judges would be a false finding.

The rest take a tear and a second fault before the takeover.

- The aborted records are lost, compacted or unreadable for a denial. Their table fails. If the only committed part is unreadable, the shard stops once it shows.
- Their topic refuses the copies. The shard waits, as it does not park them.
- They expire, and all other parts were committed. That looks like committed records that have expired, and a consumer sees a hole in `seq`.
- The checkpoints lose a repair and keep the commit that it finished. That can fail the table, and not stop the shard.

The simulator has `TEAR_COMMITS`, and leaves out those second faults while a commit is torn. `FinisherTest` has the losses, and `TornCommitIT` every subset of five partitions on a real broker.
