# Recording the intent to write

## The problem

A partition loses its last commit. Its owner writes as many records as were lost, sees their offset and aborts. If those expire before a takeover, the partition starts and ends at the saved offset, like an idle one whose records have expired.
Both may have had an election, and Kafka forgets the leaders' epochs below a partition's start (from memory of its source). `RefilledHoleTest.aHoleThatIsFilledExactlyIsKnownToo` showed that the table went on.

The two histories differ only in that somebody wrote. So that is now recorded, before the write and outside its transaction.

| option | why not |
|---|---|
| An expired marker and an election are a hole | A restart of Kafka would fail every idle table with a retention. |
| The owner saves the hole that it meets | It may die before its write is answered. |
| Ask for the end before each write | The loss can come between the two. |
| Ask Kafka about the producer or the transaction | It forgets them after a day and a week, and the outage is longer than the retention. |
| Each commit marks its busy partitions as open | No request for busy tables. But after a long stop and a restart of Kafka they would all fail, unless the stop had closed them. |
| **An intent in `_checkpoints` before a transaction's first write to a partition (chosen)** | One more small replicated write whenever partitions join. It runs beside the join, which is one too. It costs [1 to 4% of a commit](back-to-back.md#lag-with-a-topic-for-each-table). |

## The rule

An intent that follows the last commit sets `Offsets.Next.seen` back to before the marker. The rule that was there does the rest: offsets that are deleted unseen are a hole if there has been an election.
The table fails, and `resnapshot --fresh` mends it.

My first design had an intent for every write. That would have failed a table at a plain kill, if it had been idle for longer than its retention and Kafka had been restarted meanwhile.
So an owner first asks where the partition starts, unless it has committed to it in the last second. If the marker has expired, no committed record is left to lose, and it stores no intent.

The needless stop of `RefilledHoleTest.deletedAbortedRecordsAreNoHoleAfterAnElectionThatNoOwnerHasSeen` is a little wider: a write now begins with its intent, and it is enough that the marker expires.

## What is left

Since 0.8.0 [both of these histories fail the table](expired-evidence.md), if the outage was longer than its retention. This section describes 0.7.0.

Kafka can lose the intent too, though it had acknowledged it, and keep the commit before it. Take these histories:

1. A commit. Its records are lost from the table's partition. An intent, which is lost. A write that fills the hole exactly, and its owner's death. All expires, and so does the transactional id.
2. The same commit. A clean restart of Kafka, and the owner's death. All expires.

They leave the same checkpoints, start, end and epochs, and the second must not stop, as the fault model calls it healed. Any other record in Kafka could be lost in the same way.
Only one outside Kafka would do, such as a write to the source before each transaction of output, and output could then not go on while the source is down.
`RefilledHoleTest.evenIfKafkaLosesTheIntentAsWell` is the first history, and is marked. `anIdlePartitionMayExpireAndGetANewLeader` is the second.
