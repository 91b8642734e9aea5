# Passing over a stuck transactional id

## The problem

A coordinator logs a fence, is killed before a follower has it, and starts again within its session. It sends abort markers under the next producer epoch.
The next coordinator knows nothing of that, and accepts the commit of the former owner. Partitions refuse its markers, as their producer epoch is behind.

At such a refusal Kafka drops the transaction's other markers and never tries again (`TransactionMarkerRequestCompletionHandler`, read in stored versions, not in 4.4's own).
The id stays in `PrepareCommit`, and a coordinator that loads it later fails alike. Every fence gets `CONCURRENT_TRANSACTIONS`.
In a run with aimed faults the shard stood still through restarts of all nodes and brokers, and `new-epoch` failed too.

## Options

None was timed.

| option | why not |
|---|---|
| Wait until the partitions forget the producer | That takes a day, and a restart of the coordinator. |
| A generation of ids in the catalog | The record would not fence anybody. An owner under the old id would have to read it at every commit. |
| Pass over any id that completes slowly | A deposed coordinator can show a living owner's ordinary commit for as long as it is cut off. |
| **A fixed sequence of ids, and proof that one is stuck (chosen)** | Nothing is stored. A takeover costs one more lookup, and a second for each stuck id. |

## The design

An id is stuck if one transaction has been completing for a second, and a partition that it waits for has a later producer epoch. So is one whose transaction began over 12 hours ago:
partitions forget the producer after a day, and no owner runs for more than 12 hours. A successor writes the missing markers as the coordinator has decided them, and `Finisher` mends the tear.

| two owners could arise if | what prevents it |
|---|---|
| The id comes free, and its old owner goes on | After a slow commit, an owner checks that it still holds all its ids. The successor has fenced the others. |
| It comes free while a successor passes over it | The successor looks again after its last fence. |
| It comes free later, and the next owner takes it | Every owner fences each id of the sequence that Kafka knows. |
| A deposed coordinator makes it seem stuck | Both claim the shard in its checkpoints. The later one finds a writer that it has not fenced, and gives up. |

An owner's trims used to run as soon as the coordinator had accepted its commit, so they could delete the journal of an aborted one. They now wait until the commit is complete.

An id that waits for a silent broker is now passed over too, and the first row's question has become a write. See [lost-brokers.md](lost-brokers.md).

## What is left

All of this was reasoned, and not run.

- If a partition has no marker at all, the successor needs `ALTER` on the cluster. Without that it waits, and says so.
- If every topic with the later epoch is deleted, the id counts as stuck only after 12 hours. A restart of its coordinator frees it at once.
- `upgrade` passes over a stuck id, but still refuses a torn commit, which the earlier release cannot finish under that id.
- `new-epoch` and `upgrade` write no claim, so the last row of the table protects them less. Nor does it cover two ids that both seem stuck to one of two racing successors.

A log of transactions that has lost its end brings further cases, which [power-losses.md](power-losses.md) has.

## Checks

`StuckTransactionIT` makes the state on a real broker. The rule of 12 hours and the second look have no test, and the simulator has no stuck ids.
