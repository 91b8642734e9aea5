# After a restore, the client mixed the two histories

**Found by** an outside tester of the client.

**Seen.** A consumer that was behind got one lane's new copy before another lane's old changes. BillingMirror then dropped a column with its values, and called the table exact.

**Cause.** Partitions were merged by `pos` alone, and a record did not say which epoch its `pos` was of.

**Fix.** From the second epoch on, records have the header `epoch`, and the client merges by it first.

**Turned down.** Taking a fall of `pos` for the new epoch. An idle lane's position need not fall.

**Cost.** A few bytes for each record after a restore. What 0.4.0 wrote has no such header, and counts as the first epoch. So a restore under 0.4.0 is still merged by `pos`.

**Tests.** `ExactCutTest`, `ConsumerFactsTest`, `OrderingHeadersIT`.
