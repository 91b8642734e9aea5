# A throttled node can pass for stopped (open)

**Found by** a test that failed once in a full run.

**Seen.** Under a quota of 200 kB/s, one `status` said that no node was running, and named no quota.

**Cause.** Not traced. `ClusterWatch` recalls older beats only if a message says that its node was throttled, or its own probe is. The guess is that a node is silenced before it has said so, and that Kafka has forgotten the excess when the probe comes.

**Test.** `TopicLimitsIT.aNodeThatMayNotTrimIsUnhealthyAndOneUnderAQuotaStillRuns`, which nearly always passes. There is no marked test yet.
