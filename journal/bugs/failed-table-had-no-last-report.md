# A table that failed before its first start had no last report

**Found by** an outside tester of the client.

**Seen.** While FraudConsumer was down, a table with no replica identity was made, took an insert and was dropped. The consumer went on with no event and no warning.

**Cause.** Only a lane with a capture left a `last_report`. The reports that had announced the gap were trimmed.

**Fix.** A retired lane with a gap and no capture leaves one too, with no columns. A lane that a late mark has made does not, as it lacks the table's seqs.
`destroy` and the search for excluded columns pass over such a record, which says nothing of the topic.

**Cost.** One more record in `schemas` for each such lane. The client of 0.4.0 keeps only a name's latest last report, so after a kept table that record has `first_seq` 1.
That client then still finds the kept rows, but not the kept table's `error`.

**Test.** `HolesTest.aTableThatFailedBeforeItsStartLeavesItsOwnGapInALastReport`, and the two after it.
