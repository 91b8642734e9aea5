# A replaced merger's late request repeated records

**Found by** a reading of the design, and shown by an outside tester of histories.

**Seen.** A `read_committed` consumer got one `seq` at two offsets.

**Cause.** A broker takes any plain batch from a producer id that it has forgotten.

**Fix.** All output goes in transactions by default. Kafka's source offers nothing else that a broker checks: a write carries no leader epoch, any sequence number passes for an unknown producer, and a limit on timestamps needs clocks that agree.

**Cost.** Lag, with thousands of busy topics. [Earlier runs](../plain-batches.md#measurements) with 4,000 gave a p99 of 2.6 s against 0.7 s, and 5.7 to 11.4 s with Kafka's stock socket buffers. With one shared topic it was 0.3 s. This release's commits take one more write, and its lag [can pass 5 s](transactions-lag-with-many-topics.md).

**Test.** `DefaultsTest`. `HeldUpRequestTest` is expected to fail, as `transactions = "auto"` still has the repeat.
