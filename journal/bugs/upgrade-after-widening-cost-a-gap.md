# An upgrade from 0.3.0 just after a `varchar` was widened cost the whole shard a gap

**Found by** an outside tester of upgrades.

**Seen.** The shard "cannot be replayed as it was merged". Its `json` tables were truncated, and its `debezium` ones failed.

**Cause.** 0.3.0 truncates a table at any change of type. Later releases keep the rows if only a limit has changed, so the replay counted fewer records.

**Fix.** Up to the last commit of 0.3.0, any other type outdates the rows, whether the log or a start tells of it.

**Cost.** None.

**Test.** `ConsumerFactsTest.aWiderColumnIsATruncateOnlyInARunOfTheThirdRelease`.
