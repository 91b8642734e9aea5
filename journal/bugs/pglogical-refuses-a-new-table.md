# pglogical refuses a new table

**Found by** an independent tester (a model), on 0.6.0.

**Seen.** On a provider, `replication_set_add_table` failed for a new table with "table does not have PRIMARY KEY".

**Cause.** pglogical wants the identity to be an index, and the trigger has made it `FULL` by then. That call is no DDL, so no trigger runs before it.

**Fix.** None.

**Tried.** On a provider, the table was taken in only at the commit. A migration that made and added it in one transaction then went through, but lost the event of its own insert. One that added it in the next transaction failed as before. So that was undone. The table must have the full identity at each write and lack it at that call, and nothing says which will come first.

**Still open.** All of it. The manual has steps that work.

**Test.** `SourceHazardsIT.aNewTableCanJoinAReplicationSet` is marked. The tests' server lacks that extension, so it asks for the index that pglogical asks for.
