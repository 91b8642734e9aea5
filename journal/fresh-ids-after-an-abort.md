# Fresh transactional ids after an abort

## The problem

With a compacted topic and one killed node, a late consumer that removes keys at null values kept all 100 deleted keys. `verify` passed, as each key's last value was its `d`.
The cause is in Kafka (KAFKA-21410). It was read in stored versions of `Cleaner` and `CleanedTransactionMetadata`, and not in 4.4's own:

1. The cleaner maps each key to its last offset. If that map fills, the next round begins in the middle of a segment.
2. That round is told of the segment's aborted transactions, and ends each at its producer id's next abort marker. It never reads a marker that lies before its start.
3. So it takes all later batches of that producer id for aborted, and maps none. The pass that copies records does read the marker. It keeps them, and lets their tombstones expire.

The invariant that avoids this: **no producer id writes to a compacted topic after its own abort.**

## Options

Only the chosen one was built.

| option | verdict |
|---|---|
| Tell consumers to remove keys at a `d` too | It was in the manual, and a consumer that relies on Kafka's own rule still ends wrong. |
| Small segments, or a roll after each abort | The map fills across segments, and the first round joins the marker's segment to the next. |
| Tombstones that never expire | The topic grows with every deleted key, and an operator can set it back. |
| An empty abort before each transaction | A round can begin inside a transaction, whose rest is still passed over. |
| Have the successor commit what is open | Kafka also aborts at a timeout, with no successor there. |
| Repeat tombstones outside the transaction | A death between the commit and the repeat loses them, and consumers get each twice. |
| Fresh ids for every owner | A shard that fails in a loop would leave two ids a try on the brokers, each for a week. |
| **A fresh pair of ids after an abort (chosen)** | It uses the sequence that [stuck ids](stuck-transactional-ids.md) brought. |

## The design

An owner fences the sequence in pairs, writes under the last, and adds a pair if that one may have had an abort.
A fence raises both producer epochs of a pair by one, and an abort only its own, so they differ from then on. That also shows the aborts under 0.7.0, with nothing stored.

The sequence would grow for ever, so one more id, `-oldest`, holds the first pair to fence as its timeout. An owner fences two pairs before its own, and any in which a denial may hide an open transaction.
The first version counted that from 1 ms, which passed on one broker. On a cluster, takeovers failed with `COORDINATOR_NOT_AVAILABLE`, as that timeout also limits the wait for replicas. It now counts from 10 s.
The checkpoints were no place for that number: they are read only after the fence, and can be lost.

A node whose config compacts any table makes that id. From then on every owner follows it, whatever its own config, and so do `upgrade` and `new-epoch`. Other pipelines keep their ids, and pay two lookups at a takeover.

| two owners could arise if | what prevents it |
|---|---|
| One ends at the last pair just as another adds the next | Each checks after its last fence that it holds all that it has fenced. |
| One uses the first pair, and later owners begin beyond it | It looks at `-oldest` again after its fences. |

`FirstWrites` knew a later owner by its producer epoch. It is now also given the producer ids of later pairs.

## What is left

- Records that 0.7.0 or earlier wrote after an abort can still be passed over, until the cleaner has been through them. The upgrade's page says so.
- If Kafka loses a marker after three more pairs have been added, that transaction stays open until an operator aborts it.
- The simulator has one producer id for a shard, and no cleaner.

## Checks

`FreshIdsIT` runs the real cleaner with a map of 39,000 keys. Without the change its consumer ends with 60,001 keys, and with it 59,901. It also races three successors, twenty times.
