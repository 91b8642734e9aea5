# A fresh copy after lost checkpoints and DDL deletes nothing (open)

**Found by** an outside tester of this release's fixes for consumers that go by key.

**Seen.** `_checkpoints` was lost, rows were deleted, and a column was dropped, retyped or renamed before `resnapshot --fresh`. A sink that goes by key kept the deleted rows, and all those of a table that had been dropped or renamed.

**Cause.** The lane has lost its columns, so it reads its old records with the present ones, and passes over those that do not fit.

**Tried.** Nothing in code. A fix needs the old columns from `schemas`, or deletes that are made from the records' bytes.

**Test.** `FreshCopyIT.soItDoesIfAColumnHasChangedToo`.
