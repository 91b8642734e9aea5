# A `resnapshot` approved a migration that came after it

**Found by** an independent tester (a model).

**Seen.** Under `on_schema_change = "stop"`, `resnapshot` was run while no node was up, and a column was then renamed and rescaled. The table was copied in its new shape.

**Cause.** Only a start or [a failure](stop-approved-in-advance.md) used the approval up.

**Fix.** Logged DDL that changes the rows stops an approved lane, whether that follows its table or not.

**Cost.** A `resnapshot` in the middle of a migration must be run again.

**Test.** `RequestsTest.aResnapshotApprovesNoMigrationThatFollowsIt`. `LaneTransitionsTest` had required that rows can become outdated under "stop", which only this bug allowed. It now requires that they cannot.

**A bug of the first fix,** found by the full run of the tests (`PurgeAfterMigrationsIT`). A new exclusion that reached the log just after the request took its approval back. One that excludes a captured column no longer does.
