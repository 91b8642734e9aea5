# The fraud consumer passed over payments in silence

**Found by** an independent tester (a model).

**Seen.** A new partition's first payment of 5,000 expired while the consumer was down, and got no line. After `destroy` and a new start, the first 20 events got none either, as 20 had been judged before.

**Cause.** The consumer trusted its saved places without knowing what they were places in. `auto.offset.reset = earliest` hid that an offset was gone, a table that it had not met could begin at any `seq`, and nothing tied an offset or a `seq` to the topic's id.

**Fix.** `EventsReader` goes on from a place only if the topic has the same id and still has that offset. Otherwise the partition gets a line `unseen`, and from then on so does a new table there that begins above `seq` 1. The id is asked for after each fetch, so a running consumer is covered too.
Seqs are now kept for each partition. A consumer of a table's former and present events topics could otherwise read the later first, and take the earlier for repeats. A truncate is now held for review.

**Turned down.** Calling every first `seq` above 1 a loss needs no state, but raises a false alarm for each table that is made after a new epoch.

**Cost.** One request to Kafka for each poll. A folder of 0.8.0 goes on from its offsets, and takes the present topics for its own. Its seqs are not used, so the first expiry or repeat after the upgrade is judged by offsets alone.

**Still open.** A record leaves NULLs out, so a renamed `amount` reads as 0. The manual says so.

**Test.** `UnseenEventsIT`, both of whose cases failed before, and `VerdictTest.aTruncateIsHeld`.
