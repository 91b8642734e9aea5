# Lag passes 5 s with thousands of busy topics (open)

**Found by** a review of this release's defaults, which had not been measured.

**Seen.** With 4,000 topics at 60,000 writes/s, the p99 was 17 s on the embedded broker, and 2.9, 2.9 and 21 s on three stock brokers. 0.4.0 had 3.2 s and 0.7 s.
All output was exact. [Benchmarks](../figures-0.5.0.md#lag-in-050) has the runs.

**Cause.** Output goes in transactions [again](held-up-request-repeated-records.md). Each waits for several writes in turn, and for its markers in every partition. The run of 21 s was not traced.

**Not fixed.** No attempt was made. Plain batches are quick, but can repeat a record. Fewer steps in a commit, or two transactions under way at once, are left to try.

**Test.** `SlowReplicationIT`, expected to fail. A proxy that delays Kafka's answers stands in for the topics, as their cost depends on the machine's disk.
With a delay of 350 ms, five rows took 3.9 to 6.9 s, and 1.1 to 4.4 s as plain batches.
