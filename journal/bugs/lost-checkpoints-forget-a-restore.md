# Losing the checkpoints after a restore deletes a `debezium` table's kept rows

**Found by** reading the fix for [reused ids](reused-id-deleted-kept-debezium-rows.md), aceb1205. **Still open.**

**Seen** only in a unit test. The checkpoints were lost between a restore and the mark that retires a kept table whose id another has. The lane began to delete its rows.

**Cause.** Only the checkpoint says that the source was restored. A lane that is rebuilt from its last report lacks that note, so the id passes for a rename.

**No fix was tried.**

**Test.** `KeptRowsTest.aDebeziumTableKeepsThemThoughTheCheckpointsAreLostAfterTheRestore`, marked as a known issue.
