# The client took a moved table's older rows

**Found by** two independent testers (models).

**Seen.** Three cases, the last two with no fault:

1. A kept partition was dropped, and a plain table took its name and became live. A restore undid that table, and the operator kept its rows. Running consumers had its 416 rows, and a late one had 406.
2. A table had moved, and a consumer started during a later repair. It got the former placement's 100 rows for 10, until the repair ended.
3. A kept partition was detached, its root renamed, and it was attached again and then renamed. Every consumer got its 100 old rows back, at an exact cut.

**Cause.** A former placement's rows stand until a later one has been whole under the same root. The client inferred the first from the present state, and the second from the root's name. It cannot do better by itself: a table that is dropped in its first copy ends with the same report as in the first case, and there the former rows must stay.

**Fix.** A lane saves the table with which it was last live, and the id of its root then. Its reports, its last report and its debt carry that as `was_live`. The table's id keeps a namesake's first copy from passing for whole.

**Cost.** About 45 bytes in each report of a lane that has moved, or that a detach would move. Lanes that had ceased to be live before 0.7.0 have no such record, and go by the earlier rule.

**Tests.** `KeptPartitionTest.aLateConsumerKnowsThatTheNextCopyWasOnceWhole`, `andSoDoesOneThatStartsInItsRepair` and `norIfItsRootHasBeenRenamedMeanwhile` in the client, and `ReturnsTest.itsReportsSayThatItWasLiveThroughGapsAndNewEpochs`.
