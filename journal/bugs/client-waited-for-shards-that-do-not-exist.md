# The client waited for shards that do not exist

**Found by** an outside tester of the clients.

**Seen.** A consumer had subscribed before the first start, so the broker made `schemas` and `progress` with its default of 12 partitions. The pipeline had fewer shards. The Java client then delivered nothing, with no error.

**Cause.** It took the number of partitions of `schemas` for the number of shards, and a cut needs a report from each.

**Fix.** Reports carry `shard_count`. The client reads the partitions that both topics have, and waits only for that many.

**Turned down.** Making such a topic anew, as nodes race, and one could delete what another has written.

**Cost.** One more field in each report.

**Test.** `EarlyTopicsIT`.
