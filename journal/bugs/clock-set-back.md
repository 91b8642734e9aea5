# A clock that was set back stopped the cluster

**Found by** an outside tester who checked a record of clients against the promises.

**Seen.** After all nodes' clocks went back two hours, no role could start or move, and `status` said that no node was running. With one node's clock set back, that node's shards stood still once a broker died.

**Cause.** Kafka's stock consumer, producer and admin client time everything by the wall clock. A poll of 20 ms lasted two hours, and so did the wait for the next metadata. Only Tidemark's own connections had a monotonic clock.

**Fix.** `MonotonicTime.impose` replaces the clock in every part of each stock client that a node makes, by reflection. The clients' public constructors take no clock, and `Time.SYSTEM` is a constant that the embedded broker needs as it is.
The library for consumers is unchanged: it runs on its user's version of Kafka's client.

**Cost.** One more reliance on the client's insides.

**Test.** `ClockSetBackIT`. CI now installs libfaketime for it.

The library's `poll` [hung in the same way](consumers-clock-set-back.md).
