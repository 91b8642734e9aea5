# The first seconds of a copy

## The problem, and how we knew

One idle table should be copied at 70% of `roofline`, and at three times the rate of Flink CDC. **Both are still missed.** [Earlier work](row-cost.md#what-stands-in-the-way) had found that the first quarter of 10 million rows takes over half of the time.

This is a time line of 635d9220, on 32 AMD EPYC cores with three stock brokers and PostgreSQL 15. The run took 8.7 s.

| seconds | millions of rows committed by then | busy cores in node, source and brokers |
|---|---|---|
| 0 to 2.1 | 0.1 | 7, 0, 4 |
| to 4.2 | 1.5 | 8, 3, 10 |
| to 8.4 | 8.1 | 11, 5, 8 |

So the last part is bound by CPU, at about 15 µs a row, and the first two are not.

## Attempts

Each figure is the seconds of one run, and **their output was not checked**. The host was busy in the very first. A *start of 12* allows 12 chunks on their way from the beginning, in place of 2.

| | seconds |
|---|---|
| 635d9220 | 13.2, 8.7 |
| The first chunks kept in memory, and huge pages | 8.8, 7.9 |
| A start of 12 | 11.6, 10.4, 10.2, 9.7 |
| A start of 24 | 10.2, 9.6 |
| A start of 12, and the JVM's own thresholds for its optimizing compiler | 8.3, 7.0 |
| The same, with the first chunks kept and huge pages | 7.8, 6.9 |
| A start of 12 and 8 partitions | 9.9, 8.9 |
| A start of 12, and a commit every 600 ms | 10.1, 9.6 |
| A start of 12 and huge pages; the same touched beforehand | 9.7; 9.2, 9.0 |

**A wrong guess** was that a larger start is all that it takes. By itself it made the copy slower: twelve cores ran for three seconds before the first row came out.
The launcher [raises the optimizing compiler's thresholds](bytes-and-cpu.md#cpu). Until a method reaches them it counts its calls and branches, in counters that all threads share, which we take to be the cause.

| kept | by itself |
|---|---|
| The packages that handle rows reach that compiler at 3% of the thresholds. The rest of a node keeps the high ones. | Not timed alone, and not in the main trial. Matching the names costs about 1% of a node's CPU. |
| A node keeps a chunk for each shard that it merges, and not only for one that has asked for a chunk. | The first rows came about 0.7 s sooner. The run's time is within the noise. |
| A packed column's cells are laid side by side before their bytes are counted. | One warm thread stages `order` in 0.69-0.71 µs, against 0.88-1.09. `wide` is unchanged, and so are the bytes. |

The start of 12 was not taken. It would send 190 MB to a Kafka of which no wait has told yet, and could break the promise on lag.

## The result

At e90f508a, which also has a new pacing and staging. All were exact. 635d9220 did not take turns with it, so no gain in the rate is shown.

| | first | second | third |
|---|---|---|---|
| `copy`, s | 8.4 | 9.4 | 12.9 |
| Its first row, and its first quarter, s | 0.6, 4.9 | 0.6, 4.7 | 0.6, 6.3 |
| `roofline`, s | 5.0 | 6.0 | 5.0 |
| Share | 59% | 63% | 39% |
| Seconds that the cores waited for their host | 8 | 54 | 222 |

Keyless tables and 50 million rows were not timed.

## What stands in the way

- **The allowance.** The first row now comes after 0.6 s, but the first quarter takes as long as before, and the other three 3.5 s in the quiet round. With a start of 12 the first quarter took 3.5 s.
- **CPU.** In the quiet round `copy` took 166 s of it and `roofline` 112. At equally busy cores that bounds the share at 67%. The brokers are 34 s of the difference and the node 18. On six cores the brokers spent two fifths of their time compiling, and a tenth checking records.

## Beside Flink CDC

Both copied 5 million rows of 200 bytes from PostgreSQL 18.6 to one Kafka 4.4 broker as JSON, in turns on the same 32 cores. Start-up is left out. Tidemark is timed from `copying` to `live`, and Flink only from its first row.

| seconds | first | second | third |
|---|---|---|---|
| Tidemark e90f508a, one node at its defaults, which have a lone broker sync each batch | 4.2 | 5.2 | 7.1 |
| Flink CDC 3.6.0, 16 readers, chunks of 100,000, LZ4, a heap of 24 GB, no syncs, and no reconciling, so at least once | 6.4 | 6.3 | 7.8 |
| Ratio | 1.5 | 1.2 | 1.1 |

That was Flink's fastest of three settings: 8 readers took 9.4 s and 28 took 6.7. With reconciling it took 8.1 s in the second round. Tidemark's output passed `verify`, and Flink's rows were only counted.
Three times would be 2.1 s, which is less than `roofline` needs for as many rows at its rate above.
