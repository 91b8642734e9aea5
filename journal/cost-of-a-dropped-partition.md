# What a dropped `debezium` partition costs

Since [every topic mirrors the source](every-topic-mirrors.md), a dropped partition emits a delete for each row, and new partitions in its root's topic wait for those.

One transaction dropped a live partition of a million rows, made a sibling, and inserted a row into it. Each row had an `int` key, a timestamp and 32 characters.
The topic was `{root}`, with one lane for each partition and no schemas in the records. One node with a heap of 2 GB, the embedded broker and PostgreSQL 17 shared 8 cores of a machine whose load was about 15 of 32.
The build was from before the deletes had their new origins. Times are the records' Kafka timestamps, in seconds after the transaction began. Consumers see a record a little later, at its commit. Runs with and without a drop alternated.

| run | first delete | last delete | the sibling's row | the sibling's row with no drop |
|---|---|---|---|---|
| 1 | 6.3 | 7.2 | 7.6 | 1.9 |
| 2 | 5.9 | 6.8 | 7.1 | 1.7 |
| 3 | 5.8 | 6.6 | 7.3 | 1.1 |

So the sibling waited 5 to 6 s longer. The deletes were 553 MB before compression, and their timestamps span under a second.
The time before the first was not broken down. The coordinator's next list lies in it, and so does reading the partition's records back from the topic.
Larger partitions were not measured. The sibling's changes are events in `early` throughout, and `on_drop = "ignore"` emits no deletes.
