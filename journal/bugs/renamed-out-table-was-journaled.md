# A table that was moved to an excluded name still reached the journal

**Found by** an outside tester of the operator's tools.

**Seen.** After `SET SCHEMA` to an excluded schema, the table stayed published and its rows went to `_journal`.

**Cause.** The coordinator released only tables whose old name was left out, and a route lasts as long as its relation.

**Fix.** The coordinator releases such a table. That alone would leave the backlog, so the relay also passes on no row under a name that neither its config nor a route includes.
The test bench's store logs every table and has not had this second change.

**Cost.** None.

**Test.** `MovingExclusionsIT.aTableThatLeavesForAnExcludedNameIsNoLongerLogged`.
