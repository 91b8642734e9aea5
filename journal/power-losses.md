# When Kafka's log of transactions loses its end

## The problem

Kafka does not sync. After a power loss of all brokers, each partition has lost its own last seconds, and `__transaction_state` is one of them.
Its coordinator then knows less than the shard's partitions do. An independent tester (a model) showed four results on three stock brokers:

| the coordinator | the partitions | what followed |
|---|---|---|
| aborts under producer epoch e + 1 | have records of e + 1 open | The marker is refused, and the id never completes. |
| is stuck at e | have checkpoints of a later epoch | Every owner took that for a rival, and so did `new-epoch`. |
| does not know a producer id | have its transaction open | Consumers stood still behind it, while the table was live. |
| grants e again | have had e | Each owner failed at its first write, until one had got beyond e. |

## Options

None was timed.

| option | verdict |
|---|---|
| `new-epoch` alone takes fresh ids, and the catalog names them | Each such loss would cost a copy of the shard's tables, though often no record is lost. The old ids must still be fenced and their transactions ended, so it would only add a mechanism. |
| Halt whenever the coordinator has gone back | The same cost. The takeover already compares every partition with the last commit, so it can tell. |
| Ask every broker for the transactions of a producer id, and abort what none lists | A dead broker's share is unlisted too. |
| **Every takeover goes by what the partitions hold (chosen)** | `new-epoch` opens a shard as any owner does, so it needs nothing of its own. |

## The design

1. **A fence is repeated until its producer epoch is above all that the partitions knew before the request.** Only a coordinator that has gone back can grant a lower one, so no rival is taken for a loss.
2. **A transaction of Tidemark's that is open both before and after the fence is aborted** (`Orphans`). A partition has one shard for good, so it is an earlier owner's.
   At first only its first record told it from another program's, which [was not enough](bugs/takeover-aborted-another-programs-transaction.md).
   If it was committed elsewhere, `Finisher` writes it again or the takeover finds the hole. The marker has the next producer epoch. With the same one, a stuck abort would have lost the sign that it is stuck.
3. **A writer above a stuck id is no rival, if every leader of the shard's partitions names a coordinator at which the id is stuck.** That check was there for a deposed coordinator, and a leader that has stored the writer's records knows its successor.
4. **An owner whose commit stays hidden behind such a transaction ends**, so that a takeover follows.

## What is left

- Without `ALTER` on the cluster nobody can end a transaction that no coordinator knows. The shard waits, and names that right.
- Rule 3 was reasoned. No test has a deposed coordinator.

## Cost

A takeover looks at its partitions once more, which is about a quarter more requests. `new-epoch` on a running pipeline fences each shard once more, before it stops any.

## In the simulator

One seed in 17 has `PowerLosses`, beside faults that lose nothing. The output, its checkpoints and the catalog go back to one moment, and each journal and each partition of chunks to one of its own. In half of the losses the source crashes too, and its slot goes back below what it has noted.
Unlike the restore of Kafka, it also strikes before the slot shows anything, where the shard must make the same records again. The oracle had demanded that a `debezium` sink be emptied after any loss of records that it had read. It now also accepts that the very record is back in its topic.

It has no log of transactions, which `LostTransactionLogIT` covers on a real broker.
