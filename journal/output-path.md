# Writing output: own batches, not Kafka's producer

## The problem
One table goes into one partition, in one transaction at a time, and should reach 1.2 million `json`
rows a second, or 3 million `arrow` rows, at under 2 µs of CPU each. Kafka's producer takes one
record at a time and compresses on the caller's thread, so one thread would set the limit. It also
holds a whole batch buffer for each partition, of which a shard has 250; looks up topics one by one;
and always lets the broker create a missing topic, with an expiry.

## Options
`CopyBenchmark`, in the test sources, at commit 9c369be: 200-byte rows, a commit after each 4 MB, one
local broker. The machine's 32 cores were shared, at load averages of 25 to 150. CPU figures are
therefore high, and rates varied twofold between runs. Ranges span one to four runs.

| | rows/s | µs of CPU per row | stored bytes per row |
|---|---|---|---|
| `json`, Kafka's producer, lz4, 1 MB batches, waiting for each commit | 259-267k | 3.5-3.7 | |
| `json`, own batches, lz4, flushed | 504-643k | 2.0-2.1 | 188 |
| The same, not flushed | 601-848k | 2.1-2.7 | 188 |
| Not flushed, not compressed | 422k | 2.2 | 491 |
| Not flushed, zstd level 1 | 579k | 2.7 | |
| `arrow`, own batches, flushed | 875-1,401k | 2.0-2.4 | 96 |
| The same, not flushed | 1,775k | 2.0 | 96 |

Encoding alone, on one thread: `json` 0.84 µs plain, 1.6 to 2.1 with lz4 and 4.7 with zstd level 3
(114 bytes); `arrow` 1.5; `debezium` 4.9.

## The choice
Own batches: two to three times the rate, for about 60% of the CPU. A pool lays out and compresses
batches of up to 4 MB. One sender per shard numbers them and sends them over Kafka's own network
client, which does connections, TLS and SASL. The price is a use of classes that Kafka does not
promise to keep, so an upgrade of kafka-clients may need changes in package `kafka`.

A commit does not wait. The sender ends all waiting commits as one transaction, so they never queue.
It names its partitions to the coordinator itself, and retries after 1 ms if the last transaction is
still completing, where the producer would wait 20 ms.

## What is not met, and why
Neither rate was reached on this machine. Timers in the sender showed, for each `json` request,
0.2 ms of waiting for the encoders, 0.7 to 1.0 ms for the transaction and 11.4 ms for the broker.
The broker checks and writes a partition's batches one after another, and `dd` wrote to the page cache
here at only 279 MB/s. That alone caps `json` at 1.5 million rows a second and `arrow` at 2.9.

Two guesses were wrong. Leaving out compression saves no CPU, as the extra bytes cost as much to copy
and send, and it halves the rate. Fewer bytes through zstd did not raise the rate under this load.
Lanes are the way past one partition's limit.

`CommitBenchmark`, with 16 shards in a 256 MB heap, 4,000 tables in the shared topic and 60,000
changes a second, delivered every record with a p50 of 399 ms and a p99 of 626 ms, at a load average
near 100. That shows that the memory fits, and little about lag on an idle machine.
