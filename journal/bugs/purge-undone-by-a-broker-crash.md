# A broker's crash undid `purge`

**Found by** a tester of the operator's tools.

**Seen.** `purge --yes` succeeded, and the lone broker was killed and started again. All 100 purged values could be read again.

**Cause.** Kafka confirms a deletion at once, but saves a partition's first offset only every `log.flush.start.offset.checkpoint.interval.ms`.
It is lost if all replicas crash before then.

**Fix.** `purge --yes` reads that interval from every broker, waits it out, and then checks each first offset. If one has gone back, it exits 1.
Tidemark's own broker saves every 5 s. A shorter interval alone would have left a window, and done nothing for other brokers.

**What the fix missed.** After a `purge` that was interrupted in the wait, a second one found nothing to delete and succeeded at once, and a crash still brought the values back.
One that finds nothing now waits too, and then looks again.

**Cost.** `purge --yes` takes 7 s longer on Tidemark's broker, and 62 s with Kafka's defaults, even with nothing to delete.

**Limit.** No request shows that a broker has saved, so the wait trusts its timer, with 2 s to spare.

**Test.** `PurgeIT.theValuesStayGoneAfterABrokerCrash` and `theValuesStayGoneIfThePurgeWasInterruptedAndRunAgain`. A crash during the wait has no test.
