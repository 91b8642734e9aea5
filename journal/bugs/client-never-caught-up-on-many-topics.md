# A client that was behind on many topics could not catch up

**Found by** an outside tester of clients and connectors, on 800 copied tables. With a backlog of changes that the source had written at 40,000 rows a second, it delivered 8,000 a second, and fetched 2,323 MB to deliver 104.

**Cause.** Each fetch brought up to 1 MB of a partition, of which the client kept a share of 32 MB among all, and fetched the rest again. Partitions that only waited took all the spare memory.

**Fix.** It asks each partition for about its share, and makes its Kafka consumer anew when that halves. Part of the spare memory is kept for partitions that are being delivered. The same backlog then took 373 MB to deliver 250, at 19,000 rows a second on a busier machine.

**Cost.** With many topics, one busy partition takes more round trips.

**Left.** The limit counts compressed bytes and is at least 16 KB, so records that compress well are still fetched more than once. Thousands of topics were not measured.

**Test.** `ManyTopicsIT`.
