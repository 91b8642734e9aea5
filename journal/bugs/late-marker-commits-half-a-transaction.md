# A late marker committed half a transaction

**Found by** an independent tester (a model). Reading the first fix gave two more cases, which real processes then showed.

**Seen.** A link between brokers broke with a marker on it. That copy arrived in a later transaction, whose node was killed. In a table's partition it stopped the shard.
In `_checkpoints`, between the place and the offsets, it lost a row in silence: the table was `live` with the `seq`s 1, 2 and 4.

**Cause.** An owner's transactions share a producer epoch, so an old marker fits any of them. A takeover believed any committed place.

**Fix.** A place counts only with its offsets, and a successor [finishes the transaction](../torn-commits.md#a-late-marker). Finishing by the manifest alone passed the tester's script, but not if the node died one request sooner.
Another tester then read that no takeover saw records in `_parked`, whose pieces lack two headers, so they would be parked and delivered twice. That case [has its own fix](late-marker-beside-parking.md).

**Cost.** None while nothing is torn, except that a commit with only a schema takes one more request.

**Test.** `TornCommitIT` and `FinisherTest`, the cases with a late marker.
