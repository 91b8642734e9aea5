# A compacted topic kept deleted keys for a consumer that went by null values

**Problem.** The manual told consumers of a compacted topic to remove a key only at a null value. When Kafka's cleaner fills its map and resumes inside a segment,
it takes a producer with an earlier abort there for aborted from then on (KAFKA-21410). That producer's null values then replace nothing, and still expire.
A shard keeps one producer id, and a node's death is an abort.

**How it was known.** A script killed one node before a commit, on a broker whose cleaner had room for 39,000 keys. A new consumer kept 100 deleted keys, each with its `d` as the last value.

| option | outcome |
|---|---|
| A new producer id after every abort | The id is what fences the former merger, and it would not mend topics that exist. Not built. |
| Never let null values expire | The topic grows with every deleted key, and an operator can set it back. |
| Write only the null value | Worse: the row's last live value would stay. |
| **Consumers remove a key at a `d` too** | Chosen. Repairs, `verify` and stock sinks did so already. |

**Why that is enough.** Every null value follows a `d` with the same key bytes. The cleaner removes a record only for a later one in its map, and then removes all earlier ones too.
So whichever records it passes over, a deleted key ends with its `d`, its null value or nothing.

**Tests.** The script cannot pass as it was, since its consumer is the wrong one. With only that consumer changed, it passes on the same fault.
`CompactionIT.aConsumerThatGetsNoNullValueKeepsNoDeletedKey` takes the worst case, in which every null value is gone and none has replaced a record.
