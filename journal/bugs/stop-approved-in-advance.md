# An old `resnapshot` approved a later schema change

**Found by** an outside tester of the operator's tools.

**Seen.** With `on_schema_change = "stop"`, `resnapshot --all` was run while a table had failed. A column was dropped later, and the table was copied in its new shape with no operator.

**Cause.** Only a start that succeeded used the approval up.

**Fix.** A failure does too.

**Cost.** If the table fails again before it can start, `resnapshot` must be run again.

**Test.** `UnannouncedRewriteTest.aResnapshotThatCouldNotStartApprovesNoLaterChange`.
