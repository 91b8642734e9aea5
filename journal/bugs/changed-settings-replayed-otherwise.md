# A change of settings just before an upgrade from 0.4.0 was replayed otherwise

**Found by** a review of the code, and shown with a merger alone, not on real processes.

**Seen.** The journal of 0.4.0 had a start with another `decimal_strings` or `debezium_schemas`, its repair and an insert. 0.4.0 gives that insert the table's next `seq`. The replay put it in `early`.
The count of records was the same, so the check of a replay would not notice. After a change of format from `debezium`, the replay had early events that 0.4.0 has not.

**Cause.** Since [such a change ends the old output](decimal-strings-changed.md), a start deletes the rows and goes on in `early`. It did so whichever release had written the journal.

**Fix.** In journal from before 0.5.0, only another format or other keys in a compacted topic end the output, and the changes meanwhile are a gap.

**Cost.** A change that 0.4.0 has journaled ends as it does in 0.4.0, even if 0.5.0 is the first to merge it.

**Test.** `ConsumerFactsTest.aChangeOfDebeziumSettingsIsARepairInTheJournalOfAnEarlierRelease` and `andAChangeOfFormatHasNoEarlyEventsThere`.
