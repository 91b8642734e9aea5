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
| An owner whose request got no answer | It asks the next coordinator, which commits the rest. It then gives the shard up, as the first copy could still end its next transaction. |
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
So `FirstWrites` stops the shard if such a partition has committed records of the last commit's producer epoch, or a later one. It misses those under another producer id, such as the spare's.

## A late marker

All of an owner's transactions share a producer epoch. So a marker that Kafka has sent twice can arrive in a later transaction, and commits whatever that has stored in the partition so far.
That does no harm if the owner goes on to commit. If it dies, invariant 1 does not hold, as the rest may never have been stored.

| option | why not |
|---|---|
| Version 2 of Kafka's transactions, which raises the epoch at each commit | Kafka 3 lacks it, and `ProducerFencer` would need a second set of rules. |
| Raise the epoch by a request after each commit | One more replicated write in every commit. A successor's look would never find a living owner's epoch at rest, and a deposed leader's old view would pass for a lost outcome. |
| **Finish from the manifest, or else from the journal (chosen)** | It runs only where the shard used to stop. |

The first two were judged on paper.

| the marker commits | the successor |
|---|---|
| Records, and the manifest is stored | It copies only those after the marker. Sequence numbers say which they are. |
| Records, and there is no manifest | `RecordsAhead` drops as many of the merger's next records, compares their hash, and holds all commits back until they agree. If they differ, or the journal ends first, the shard stops. |
| Records that were being parked or drained | It [passes over them](bugs/late-marker-beside-parking.md). |
| A state or a place, before their offsets | `CheckpointScan` does not count them. |

Records beyond a saved offset look the same when the checkpoints have gone back. So they are left out only if one leader epoch has stored both the last commit and the successor's claim, or if [an intent shows whose they are](bugs/late-marker-and-an-election-stopped-a-shard.md).

## A tear and a second fault

A coordinator that aborts sends that marker to every partition, also to those that were committed. So an abort marker directly after the checkpoints' commit marker is a sign of a tear, even if the aborted part cannot be seen.
An owner that dies just after its next transaction has opened would leave the same, so it first [records that the commit is whole](bugs/plain-death-passed-for-a-tear.md). Every committed part must have the sign too.

| before the takeover | what happens |
|---|---|
| A part is denied, or its topic refuses the copies | The shard waits. Parking the copies was turned down, as the report that counts them may already be out. |
| A part expires, or is lost or compacted | Its table fails. If only the sign shows the tear, that takes an election, which a broker's restart is. |

## What is left

- A late marker in a write that has no intent, its owner's death before the manifest, and then an election for the checkpoints. The shard stops.
- The only committed part is denied at the takeover, and holds its partition's first records. They are sent again, with the same `seq` and bytes. Waiting for every aborted transaction's topics would hold a shard up after a plain death.
- A report and its manifest go to their brokers at the same time. If the owner dies with only one stored, and a late marker commits that transaction, the report is lost or comes early. The successor's first report is full, which makes up for a lost one. Ordering the two would cost each commit a round trip.
- Releases up to 0.6.0 and `upgrade` write no manifest. A tear in their last commit stops the table or the shard, and one in `schemas` alone is not seen: nothing tells its aborted records from those of the next transaction.
- The checker stops reading reports before it reads the output, so a tear in the very last commit that it judges would be a false finding.

## Why an election and an expiry can still fail a table

Take a partition whose last commit ends at offset 4. Its owner records an intent, sends seven records, and dies before any answer. In one history five arrive, and a broker then restarts.
In the other a new leader has first lost two offsets, and all seven arrive. With the abort marker both end at 10, after one election. Once all has expired, a successor finds the same start, end, leader epoch and checkpoints in both.
Nothing that the owner records beforehand can differ, as a write cannot be made to depend on the leader's epoch. So `RefilledHoleTest.deletedAbortedRecordsAreNoHoleAfterAnElectionThatNoOwnerHasSeen` stays marked. This is an argument, and no fix was tried.

## Why an expired part is sent again

Since 0.8.0 [its table fails instead](expired-evidence.md). This section describes 0.7.0.

Take a transaction with a manifest, and seven records in one table's partition. In one history that partition gets a commit marker, and the fence then sends an abort marker to all.
In the other its owner dies before it asks to commit, and Kafka sends that partition the abort marker twice. Both end at offset 9, and everywhere else the bytes are the same.
Once the partition has expired, a successor cannot tell them apart. In the second no consumer has had the records, so it must send them again, and in the first they then repeat, with the same `seq` and bytes.
A stop would fail a table for a plain death and an expiry. So `aTornCommitIsFinishedThoughItsCommittedPartHasExpired` stays marked.

## Two fixes that were judged on paper

- To leave out the schemas that a late marker has committed, `RecordsAhead` needs a saved offset in that partition, and the same bytes from the merger. But a takeover that finds a hole writes schemas of its own, so a harmless repeat could become a halt.
- An intent for a partition's first write would spare the shard there. It would also let it go on from checkpoints that have really lost that commit, which `aFirstWriteThatTheCheckpointsMayHaveLostStopsEachOwner` forbids.

## Checks

`TornCommitIT` has every subset of five partitions on a real broker, and the late markers, denials and expiry. The simulator's `TEAR_COMMITS` also meets denials, refusals and losses where the checkpoints have the commit.
It has no late marker, and loses no checkpoints during a tear.

The simulator caught one wrong step at once. A first version passed over records with later sequence numbers. Where a partition had lost only a commit marker, it then took the committed records for aborted, and sent them twice.

A pipeline of 0.6.0 went on exactly under writes, both after a clean stop and after a kill.

### Quick restarts under load

Three brokers, two nodes and eight shards took steady inserts into 60 tables. One broker at a time was killed and started at once, 217 times in 70 minutes, with no aim, on a machine that was often overloaded.
All 1,273,140 records came once and in order, no table had failed at any look, and no shard stopped. Brokers resumed 347 prepared transactions. Owners asked again for 58 commits, and a successor finished one tear.
This was one run, before the last two corrections, which concern lost markers and parked records.

### Aimed restarts under load

One recorded run of an earlier release broke several promises, and was listed as unexplained. A tester later got the same symptoms from 0.6.0 with seven aimed restarts of brokers and no other fault.
The first run was not kept, so the match is by symptoms only.

`QuickBrokerRestartsIT` makes those restarts a long test, with three brokers, three nodes, six tables and the checker. The tester cut links with a firewall. Here an authorizer in each broker holds commits and refuses followers, which needs no root.
The session is 16 s, so that a broker can start within it on a busy machine. Each test also demands a sign in the nodes' logs that its fault has struck.

That demand failed twice, both times with exact output and no tear. The first guess was that the mergers were still taking over, but waiting for steady output changed nothing.
The restarted broker was being woken before any successor had fenced, and probably sent the missing markers itself. Once it stayed frozen until the shards had gone on, seven restarts tore 18 commits, and the output was exact.
