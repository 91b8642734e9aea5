# Rows after a move to a closed schema leaked

**Found by** an independent tester (a model).

**Seen.** A transaction moved a table to a schema that Tidemark's role may not use, added a column and filled it. The values reached `early`.

**Cause.** A moved table owes its earlier changes, so its gate shut only after the commit.

**Fix.** `TransactionBuffer` refuses the changes that follow the move, if the schema is still closed at the commit. The commit now describes such a table again, so a `GRANT` in the same transaction counts.

**Cost.** None that is known.

**Test.** `ArrivalsIT.aMigrationThatGoesOnToKeepTheTableBackLogsNoRow`.
