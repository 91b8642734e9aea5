# `verify` found a right table wrong after a restore

**Found by** an outside tester of the operator's tools.

**Seen.** A `debezium` table was repaired correctly after a restore, and `verify` reported extra and missing rows until the source's transaction ids had passed the old ones.

**Cause.** With no truncate, the former history's records still count. Their positions were high, so they were tested against the snapshot, which did not know their ids.

**Fix.** A record whose `seq` was reported before the round began always counts.

**Test.** `VerifyAfterChangesIT`.
