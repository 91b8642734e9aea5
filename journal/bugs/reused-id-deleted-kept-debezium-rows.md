# A restore deleted the kept rows of a `debezium` table whose id went to another

**Found by** an outside tester of the operator's tools.

**Seen.** A `debezium` partition under `on_drop = "keep"` was dropped in the stop for a move by `pg_dump`. Another table had its OID on the new server, and all 100 kept rows were deleted.
OIDs collide by themselves if both servers were loaded from a dump.

**Cause.** The coordinator takes a table for renamed if its id is still listed. A lane overruled that after a restore only while it owed a `truncate`, which `debezium` never does.

**Fix.** A lane saves that the source was restored, until its table is started again. The retire mark says whether only the id stands against keeping the rows. If both hold, they stay.
Rows that awaited their deletes before the restore still get them.

**Cost.** A kept `debezium` table that is really renamed in that stop keeps its rows under the old name, as other formats do. The mark and the checkpoint each have one more optional field.
Reports do not have the lane's note, so it goes with the checkpoints if they are lost between the restore and the mark.

**Test.** `KeptRowsTest.soDoesADebeziumTable`, and `anIdCountsAgainOnceTheTableHasStartedInTheNewHistory` for the opposite case.
