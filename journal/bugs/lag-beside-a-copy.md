# Lag passes 5 s beside a default copy (open)

**Found by** the project's own benchmarks, with 5.1 to 14.7 s.

**Cause, in part.** Each shard keeps a chunk on its way whatever the wait, and rests for two seconds at most. Many shards on one slow broker add up to more than the promise allows.

**Not tried yet.** A rest that grows until the wait is back under the aim.

**Test.** `InFlightLimitTest.manyShardsThatShareASlowBrokerKeepTheLagUnderFiveSeconds`, marked as a known issue. It is a model of the brokers' queue.
