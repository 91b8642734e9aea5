# Two kinds of start just before an upgrade from 0.4.0 were replayed otherwise

**Found by** a comparison of the merger with that of 0.4.0, and shown with a merger alone, not on real processes.

**Seen.** A `debezium` table that had had a fresh copy was started as `json`, and the replay had a `truncate` that 0.4.0 has not. A table with `on_schema_change = "stop"` was started after an
unannounced rewrite, and the replay failed it where 0.4.0 repairs it. A replay with another count of records costs the whole shard a gap.

**Cause.** A start now truncates the rows that a fresh copy has left, and [keeps the fingerprint](stop-bypassed-while-not-logged.md). It did both whichever release had written the journal,
and 0.4.0 does not save its state at the start of a table that it knows.

**Fix.** In journal from before 0.5.0, a start does neither.

**Left as it is.** After a restore or a loss, kept rows get no `truncate`, whichever release wrote the journal. 0.4.0 saves its state with the next commit between transactions, so a replay
hardly meets that, and its way would delete the only copy of those rows.

**Cost.** A start that 0.4.0 has journaled ends as it does in 0.4.0, even if 0.5.0 is the first to merge it.

**Test.** `ConsumerFactsTest.norATruncateForTheRowsThatAFreshCopyHasLeft` and `aRewriteBeforeAStartStopsNoTableInTheJournalOfAnEarlierRelease`.
