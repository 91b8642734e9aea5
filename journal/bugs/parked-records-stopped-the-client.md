# A parked table made the client drop events, and report losses in its neighbours

**Found by** an independent tester (a model).

**Seen.** FraudConsumer had 3 verdicts for 13 changes, and ended at each start for early records that Kafka held. With a record refused by `early`, BillingMirror ended for a loss in another table of the shared topic.

**Cause.** Only one of a lane's two partitions is parked, but its report freezes both seqs. So the other partition has records that no report counts, in front of counted ones. The client either dropped them for good, or stopped at them and took those behind for lost.

**Fix.** An uncounted record never holds up a counted one. `Deferrals` remembers its offset, the bookmark stays there, and the partition is fetched again once a report counts it.
Parking both partitions together would not do: a backlog drains over several commits, and is uncounted until the last.

**Cost.** The partition is fetched again from the first such record, also at each restart while the table is parked.

**Test.** `ParkedLaneTest`.
