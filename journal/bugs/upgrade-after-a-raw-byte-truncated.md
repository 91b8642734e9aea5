# An upgrade just after a value that is no UTF-8 truncated its shard

**Found by** an outside tester of the fix for such values.

**Seen.** 0.4.0 emitted one within two seconds of its stop. After the upgrade, every table of the shard got a `truncate` and a gap.

**Cause.** The new check also refused the value in the replay of what 0.4.0 had merged. A replay that gives other records is taken for a loss in Kafka.

**Fix.** The check applies only to batches that this release has journaled.

**Cost.** Such a value is still emitted if 0.4.0 had journaled it and not yet merged it.

**Test.** `ConsumerFactsTest.aValueThatIsNoUtf8GivesItsRecordInTheJournalOfAnEarlierRelease`.
