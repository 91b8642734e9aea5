# A restore undid on_schema_change = "stop"

**Found by** an outside tester of the operator's tools.

**Seen.** After a `pg_upgrade`, a table that was altered in the same window went live in its new schema with no `resnapshot`. One that had stopped before was emptied downstream, and stayed failed.

**Cause.** A restore emptied each table at once, and a start looks for a change of schema only in a table that has rows.

**Fix.** A table that is to stop, or that waits for an operator, gets its `truncate` only when its copy starts, as kept rows do. The start first compares the columns.

**Failed attempt.** Doing the same after a loss in Kafka. An outside tester of the fixes saw such a table report 3 rows while its topic held 11, as only kept tables recall their last report. With the checkpoints lost it still did not stop, as a salvaged lane may not know its columns.

**Still open.** So a loss in Kafka still empties the table, and lets a change pass.

**Cost.** Such a table keeps the rows of the former history until then. It is not `live` meanwhile.

**Test.** The three cases of a restore in `UnannouncedRewriteTest`. That of a change with a loss is expected to fail.
