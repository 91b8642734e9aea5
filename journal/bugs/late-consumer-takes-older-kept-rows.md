# A late consumer takes a moved table's older kept rows (open)

**Found by** an independent tester (a model).

**Seen.** A kept partition was dropped, and a plain table took its name and became live. A restore undid that table, and the operator kept its rows. Running consumers had its 416 rows, and a late one had 406. Both show the table as `RETIRED`, and its last report has an `error`.

**Cause.** A former placement's kept rows stand until the latest has been whole. A running consumer saw that happen. A last report with an `error` does not say whether its lane had ever been live, so a late consumer reads the former placement.

**Not tried, for lack of time.** A lane could save that it has been live, and its debt and its last report could carry that. The client cannot infer it: a table that is dropped in its first copy ends with the same report, and there the former rows must stay.

**Test.** `KeptPartitionTest.aLateConsumerKnowsThatTheNextCopyWasOnceWhole`, marked.
