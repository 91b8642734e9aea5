# A fresh copy after lost checkpoints and DDL deleted nothing

**Found by** an outside tester of this release's fixes for consumers that go by key.

**Seen.** `_checkpoints` was lost, rows were deleted, and a column was dropped, retyped or renamed before `resnapshot --fresh`. A sink that goes by key kept the deleted rows, and all those of a table that had been dropped or renamed.

**Cause.** The lane had lost its columns, so it read its old records with the present ones, and passed over those that did not fit.

**Fix.** A salvaged `debezium` lane takes its columns and key from its last record in `schemas`. Only if that is lost too does it go by the present ones.

**Cost.** A salvage reads the shard's partition of `schemas`.

**Tests.** `FreshCopyIT.soItDoesIfAColumnHasChangedToo` and `aTableThatWasDroppedMeanwhileLosesItsRows`.
