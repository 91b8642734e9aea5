# The main job and its target

## The problem
Copy every table of a live database into Kafka, then follow it, with no locks and with exact counts
of duplicate rows. The reference customer has 4,000 tables (700 without a key), 30 TB and 60,000
writes/s, and feeds fraud detection and billing, where a row counted twice is money.

## How we knew that it is unsolved
Both peers were run on keyless tables before this project began (20 cores, PostgreSQL 18.6,
Kafka 4.4.0):

| peer | keyless table, watermark snapshot |
|---|---|
| Debezium 3.7.1 | Skips the table. With a non-unique surrogate key, emits 4,684 of 5,000,000 rows. |
| Flink CDC 3.6.0 | Emits 125 of 1,000,001 rows. With reconciliation off, misses 569 rows under deletes. |

Systems that are exact hold one snapshot for the whole table and cannot resume, or take a lock.

## The target
The figure that matters most is the time until every table is copied and live, under write load,
with output that is checked exact. Changes per second and lag come next. The bar is twice the best
peer on each, and 30 TB in four hours (2.1 GB/s) on many machines.
[docs/benchmarks.md](../docs/benchmarks.md) has where each stands.

## The baseline
Commit `3b5f214` is the first version that ran the whole job on both sources in
all three formats, with `tidemark bench` checking the output. Later versions are timed against it.
(The demo first passed a few minutes earlier, at `28c448f`, with `json` only.)
