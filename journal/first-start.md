# The first start of 4,000 tables

## The problem
In the [main trial](../docs/trial.md) the readers were idle most of the time, and hardly a row came out while topics were made. On many machines,
beside 60,000 writes/s, lag reached 62 s at a first start.

## What the profiles showed
These are single runs of `trial --rows 8000000` with async-profiler, on 18 cores with a load average of 50 to 90. Their shares and CPU times mean more than their seconds.

| finding | change |
|---|---|
| The relay spent 81% of its time reading the catalog from Kafka. Tables are published five in a transaction, and it looked for gates at each. | One read serves for all commits before it, if the pipeline has no gates. It then spent 22 to 28%, as it still reads whenever it has caught up. |
| A broker spent 21 of its 179 CPU seconds in page faults on the first entries of its index files. The disk reads 8 MB ahead, so each fault can fill 3 MB with zeros, and followers do that on their fetcher's thread. | Topics that are made in bulk get indexes of 48 kB, and the coordinator then raises the setting. |
| Small tables went live at 65 a second, long after their topics were there. A shard allowed 32 of them in a round trip. | It allows 256. Their bytes are still bounded. |
| Large tables waited for a batch of 200 to be published, and for the next one or two. | The 25 largest go first. |
| The coordinator spent about half of its time on the catalog: four replicated writes and a dozen reads for each batch. | A batch has 500 tables. That share is now under a third. |
| The relay spent a third of its CPU time on reflection, to check the triggers' messages. | It looks the fields up once. |

The changes were not timed one by one. With the second, third, fourth and last, and [more chunks in flight](long-way.md), the brokers' CPU time fell from 47 to 35 s for each million rows.
On 32 idle cores, with all but the larger batch, the first table started after 5.9 to 7.3 s and the last after 32 to 36 s.

### Indexes
| option | verdict |
|---|---|
| A small index for good | [It closes segments early](bugs/segments-closed-early.md). |
| A longer `index.interval.bytes` | A fetch reads every batch's header from the last entry on, and a busy table's batches are tiny. Not built. |
| An index by the table's size | A queue is small, and writes much. Not built. |
| **Small for the first segment (chosen)** | Costs such a topic at most one more segment, and one change of its settings. |

### The relay's reads
Never reading the catalog in a pipeline with no exclusions would be simpler. But a relay that was paused while the config gained an exclusion must heed its
successor's gates. A read that began after a commit is as good for that commit as a read of its own, and the answer that vouches for the relay's rights already says how far the log reaches.

## Wrong guesses
- Saving every table at each commit with a chunk was expected to matter. It is 5% of the nodes' CPU time, 2% of a merger's time, and under 2% of the run's CPU time. Saving only the changed lanes was not built.
- `cannot commit: Kafka does not answer` in half of the runs looked like a fault. In the one that we traced, the trial had ended and killed its brokers.

## What is left
- A pipeline with excluded columns still reads the catalog for each transaction that publishes tables.
- Over a third of the brokers' CPU time is fetches that visit every partition. They took 7 cores while the last table was being copied.
- Publishing takes 1.9 ms a table and describing it twice 1.1 ms, on one connection.
- Idle tables still cost the nodes polls, reports and checkpoints.
